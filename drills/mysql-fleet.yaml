about: >
  A MySQL fleet. Followers break while the global store is dead. Then primaries are killed, a cell is cut off, and
  another loses power. The size one-machine is for 32 cores and 100 GB, even with its data on a tmpfs.
seed: 1
length: {small: 60s, one-machine: 75s}
fleet:
  engine: mysql
  cells: [{name: a}, {name: b}, {name: c}]
  shards: {small: 3, one-machine: 100}
load:
  rate: {small: 60, one-machine: 2000}
timeline:
  - {at: 2s, for: 5s, do: measure, label: loaded}
  - {at: 7s, until: {small: 22s, one-machine: 33s}, do: kill, target: {kind: global-store}}
  - at: 8s
    until: &broken {small: 16s, one-machine: 28s}
    per-second: {small: 2, one-machine: 55}
    do: set
    setting: source
    value: none
    target: {role: follower}
    label: set
  - at: *broken
    until: {small: 20s, one-machine: 31s}
    per-second: {small: 0.5, one-machine: 3}
    do: kill
    target: {role: follower}
    label: follower
  - at: {small: 25s, one-machine: 38s}
    every: {small: 3s, one-machine: 500ms}
    times: {small: 3, one-machine: 20}
    do: kill
    target: {role: primary, count: 1}
    label: primary
  - {at: {small: 35s, one-machine: 52s}, for: 4s, do: partition, target: {cell: b}, label: cut}
  - {at: {small: 47s, one-machine: 68s}, for: 4s, do: power-loss, target: {kind: machine, cell: c}, label: power}
expect:
  - {figure: labels.set.repairs.count, at-least: {small: 5, one-machine: 1000}}
  - {figure: labels.primary.outages.count, at-least: 2}
goals:
  - {name: "wrong setting, store dead: p99 ms", figure: labels.set.repairs.p99_ms, at-most: 50}
  - {name: "primary killed: median ms", figure: labels.primary.outages.p50_ms, at-most: 200}
  - {name: "a cell cut off: slowest ms", figure: labels.cut.outages.max_ms, at-most: 1500}
