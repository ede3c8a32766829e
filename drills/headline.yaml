about: >
  The two figures that matter most, in one short run: followers get wrong settings while the global
  store is dead, and then, with the store back, primaries are killed.
seed: 1
timeline:
  - {at: 2s, do: kill, target: {kind: global-store}, for: 10s}
  - {do: set, target: {role: follower}, per-second: {small: 20, one-machine: 130}, at: 3s, until: 11s, label: down}
  - {at: 16s, until: 26s, per-second: {small: 2, one-machine: 52}, do: kill, target: {role: primary}, label: killed}
goals:
  - {name: "wrong setting, store killed: p99 ms", figure: labels.down.repairs.p99_ms, at-most: {small: 100, full: 250}, floor: setting}
  - {name: "primary killed: write outage p99 ms", figure: labels.killed.outages.p99_ms, at-most: {small: 300, full: 500}, floor: failover}
