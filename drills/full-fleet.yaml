about: >
  The main cases in one run, for many machines: wrong settings with the global store up and silent, killed
  primaries, a cell cut off and brought back, a loss of power on many machines, and machines destroyed.
seed: 1
length: 150s
fleet:
  hosts: {small: 4, one-machine: 0}
timeline:
  - {at: 3s, for: 10s, do: measure, label: loaded}
  - {at: 3s, until: 13s, per-second: &rate {small: 10, one-machine: 120}, do: set, target: {role: follower}, label: store-up}
  - {at: 15s, for: 14s, do: freeze, target: {kind: global-store}}
  - {at: 17s, until: 27s, per-second: *rate, do: set, target: {role: follower}, label: store-silent}
  - {at: 34s, until: 54s, per-second: {small: 1, one-machine: 60}, do: kill, target: {role: primary}, label: killed}
  - {at: 62s, for: 15s, do: partition, target: {cell: b}, label: cut-off}
  - {at: 95s, for: 8s, do: power-loss, target: {kind: machine, cell: c, share: 50%}, label: power-lost}
  - {at: 120s, do: destroy, target: {kind: machine, name: d-host1}, label: destroyed}
  - {at: 120s, do: destroy, target: {kind: machine, name: d-host2}, label: destroyed}
expect:
  - {figure: labels.store-silent.repairs.count, at-least: 50}
  - {figure: labels.killed.outages.count, at-least: 10}
goals:
  - {name: "full fleet: wrong setting, store up: p99 ms", figure: labels.store-up.repairs.p99_ms, at-most: {full: 250}, floor: setting}
  - {name: "full fleet: wrong setting, store silent: p99 ms", figure: labels.store-silent.repairs.p99_ms, at-most: {full: 250}, floor: setting}
  - {name: "full fleet: primary killed: write outage p99 ms", figure: labels.killed.outages.p99_ms, at-most: {full: 500}, floor: failover}
  - {name: "full fleet: cell cut off: slowest shard ms", figure: labels.cut-off.outages.max_ms, at-most: {full: 5000}, floor: silence}
  - {name: "full fleet: power lost: slowest shard ms", figure: labels.power-lost.outages.max_ms, at-most: {full: 5000}, floor: silence}
  - {name: "full fleet: host gone: slowest replacement ms", figure: repairs.host-gone.max_ms, at-most: {full: 25000}, floor: replacement}
  - {name: "full fleet: agent cores for each 1,000 replicas", figure: labels.loaded.cost.agent.cores_per_1000, at-most: {full: 0.25}}
  - {name: "full fleet: agent MB for each 1,000 replicas", figure: labels.loaded.cost.agent.mb_per_1000, at-most: {full: 150}}
  - {name: "full fleet: acknowledged writes a second", figure: writes.per_second, at-least: {full: 400000}}
