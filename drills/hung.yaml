about: >
  With the global store silent, single followers hang, then all of a host's, and then all of a cell's. With the store back,
  a follower hangs just after a failover has fenced it, and a primary hangs in a cell that can't learn of its failover.
seed: 1
fleet:
  shards: {small: 30, one-machine: 450, full: 3600}
timeline:
  - {at: 1s, until: 36s, do: freeze, target: {kind: global-store}}
  - {at: 2s, until: 6s, per-second: {small: 1, one-machine: 5}, do: freeze, target: {role: follower, cell: a}, label: one}
  - {at: 10s, do: freeze, target: {role: follower, host: b-host1}, label: host}
  - {at: 23s, do: freeze, target: {role: follower, cell: c}, label: cell}

  - {at: 41s, do: choose, target: {role: follower, shard: s0001, count: 1}, as: fenced}
  - {at: 41s, do: choose, target: {role: follower, shard: s0001, except: fenced}, as: others}
  - {at: 42s, for: 2500ms, do: hold-requests, request: fence, target: {kind: agent}, peers: {set: others}}
  - {at: 42500ms, for: 20s, do: keep-down, target: {role: primary, shard: s0001}, label: open-term}
  - {at: 43200ms, do: freeze, target: {set: fenced}}

  - {at: 41s, do: choose, target: {shard: s0001, kind: shard}, as: busy}
  - {at: 46s, for: 20s, do: partition, target: {kind: agent, cell: d}, peers: {kind: global-store}}
  - {at: 49s, do: freeze, target: {role: primary, cell: d, except: busy, count: 1}, label: unheard}
expect:
  - {figure: labels.host.wall.max_ms, at-most: 30000}
  - {figure: labels.cell.wall.max_ms, at-most: 30000}
  - {figure: labels.open-term.outages.max_ms, at-most: 15000}
  - {figure: labels.unheard.wall.max_ms, at-most: 15000}
goals:
  - {name: "follower hung: repair p99 ms", figure: labels.one.wall.p99_ms, at-most: 2000, floor: hang}
  - {name: "every follower of a host hung: slowest ms", figure: labels.host.wall.max_ms, at-most: 10000, floor: hang}
  - {name: "every follower of a cell hung: slowest ms", figure: labels.cell.wall.max_ms, at-most: 10000, floor: hang}
