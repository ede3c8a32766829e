about: >
  The first half of the headline drill, on a fleet that leaves a machine of 32 cores mostly idle: followers get wrong
  settings while the global store is dead. A quiet span comes first.
seed: 1
length: 15s
fleet: {shards: 120}
load: {rate: 1500}
timeline:
  - {do: measure, at: 0s, for: 4s, label: quiet}
  - {at: 5s, do: kill, target: {kind: global-store}, for: 9500ms}
  - {do: set, target: {role: follower}, per-second: 130, at: 6s, until: 14s, label: down}
  - {do: measure, at: 6s, for: 8s, label: down}
goals:
  - {name: "wrong setting, store killed: median ms", figure: labels.down.repairs.p50_ms, at-most: 8, floor: setting}
  - {name: "wrong setting, store killed: p99 ms", figure: labels.down.repairs.p99_ms, at-most: 20, floor: setting}
