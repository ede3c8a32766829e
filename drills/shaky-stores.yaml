about: >
  Stores that are up, but only just. The global store drops out for 1 s in every 3.5 while a cell without agents loses its
  primaries. Each member of one cell's store loses packets in turn, and another's restart one by one while a host is gone.
seed: 1
fleet:
  spare-hosts: 1
timeline:
  - {at: 1s, for: 26s, flap: 1s, gap: 2500ms, do: freeze, target: {kind: global-store}}
  - {at: 2s, for: 24s, do: kill, target: {kind: agent, cell: d}}
  - {at: 6s, do: kill, target: {role: primary, cell: d}, label: flapping}
  - {at: 12s, until: 24s, per-second: {small: 0.5, one-machine: 10}, do: kill, target: {role: primary}, label: flapping}

  - {at: 30s, for: 9s, do: loss, drop: 30%, target: {name: a-store1}}
  - {at: 40s, for: 9s, do: loss, drop: 30%, target: {name: a-store2}}
  - {at: 50s, for: 9s, do: loss, drop: 30%, target: {name: a-store3}}
  - {at: 31s, until: 58s, per-second: {small: 1, one-machine: 20}, do: set, target: {role: follower, cell: a}, label: lossy}

  - {at: 32s, do: destroy, target: {kind: machine, name: c-host1}, label: destroyed}
  - {at: 32s, every: 12s, times: 3, for: 2s, do: kill, target: {name: c-store1}}
  - {at: 36s, every: 12s, times: 3, for: 2s, do: kill, target: {name: c-store2}}
  - {at: 40s, every: 12s, times: 3, for: 2s, do: kill, target: {name: c-store3}}
expect:
  - {figure: labels.flapping.outages.max_ms, at-most: 10000}
  - {figure: labels.lossy.wall.max_ms, at-most: 10000}
  - {figure: labels.destroyed.wall.max_ms, at-most: 30000}
