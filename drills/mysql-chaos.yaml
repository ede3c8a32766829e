about: >
  Every kind of fault that applies to MySQL, at random and overlapping. Each seed is another run.
seed: 1
length: 45s
fleet:
  engine: mysql
  cells: [{name: a}, {name: b}, {name: c}]
  shards: 3
  groups:
    - {name: two-and-one, shards: 1, placement: {a: 2, b: 1}, observers: {c: 1}}
load:
  rate: 100
  keys: 64
  reads: 20%
  clinging: 5%
  values: [{size: 100, weight: 1000}, {size: 8KiB, weight: 20}, {size: 1MiB, weight: 1}]
  preload: [{group: two-and-one, size: 32MiB}]
timeline:
  - {at: 1s, per-second: 0.3, do: set, setting: apply, value: "no", target: {role: follower}}
  - {at: 1s, per-second: 0.3, do: set, setting: source, target: {role: follower}}
  - {at: 1s, per-second: 0.04, do: set, setting: read-only, value: "no", target: {role: follower}}
  - {at: 1s, per-second: 0.15, do: kill, target: {kind: replica, overlap: true}}
  - {at: 1s, per-second: 0.2, do: kill, target: {role: primary, overlap: true}}
  - {at: 1s, per-second: 0.1, for: 500ms, up-to: 7s, do: freeze, target: {kind: replica, overlap: true}}
  # It needs a shard whose members are all proven, for which a stream would not wait.
  - {at: 4s, every: 20s, until: end-15s, do: disk-empty, target: {kind: replica, count: 1, overlap: true}}
  - {at: 1s, per-second: 0.06, do: power-loss, target: {kind: replica, overlap: true}}
  - {at: 1s, per-second: 0.08, for: 1s, up-to: 5s, do: disk-stall, target: {kind: replica, overlap: true}}
  - {at: 1s, per-second: 0.08, for: 1s, up-to: 5s, do: disk-full, target: {kind: replica, overlap: true}}
  - {at: 1s, per-second: 0.15, do: switchover, target: {kind: shard}, amid-faults: true}
  - {at: 1s, per-second: 0.08, for: 1s, up-to: 5s, do: partition, target: {kind: cell}}
  - {at: 1s, per-second: 0.04, for: 3s, drop: 20%, do: loss, target: {kind: cell}}
  - {at: 1s, per-second: 0.1, for: 500ms, up-to: 6s, do: kill, target: {kind: agent}}
  - {at: 1s, per-second: 0.05, for: 1s, up-to: 8s, do: freeze, target: {kind: agent}}
  - {at: 1s, per-second: 0.05, for: 1s, up-to: 5s, do: kill, target: {kind: cell-store}}
  - {at: 1s, per-second: 0.04, for: 2s, up-to: 8s, do: freeze, target: {kind: global-store, count: 2}}
  - {at: 1s, per-second: 0.06, do: set, setting: read-only, value: "yes", target: {role: primary, overlap: true}}
  - {at: 1s, per-second: 0.05, for: 2s, up-to: 6s, do: disk-slow, delay: 400ms, target: {kind: replica, overlap: true}}
  - {at: 1s, per-second: 0.05, for: 1s, up-to: 8s, do: block-port, target: {kind: replica, overlap: true}}
  - {at: 1s, per-second: 0.03, for: 2s, up-to: 8s, do: block-port, new-only: true, target: {role: primary, overlap: true}}
  - {at: 1s, per-second: 0.04, for: 3s, up-to: 8s, mbit: 20, do: bandwidth, target: {kind: cell}}
  - {at: 1s, per-second: 0.03, for: 2s, up-to: 5s, drop: 100%, larger-than: 1400, do: loss, target: {kind: machine}}
  - {at: 1s, per-second: 0.03, for: 3s, up-to: 8s, drop: 30%, do: loss, target: {kind: cell-store}}
  - {at: 15s, for: 12s, flap: 1s, gap: 2500ms, do: freeze, target: {kind: global-store}}
  - {at: 1s, do: promise-corrupt, writer: replica, target: {kind: replica, count: 1}}
expect:
  - {figure: faults, at-least: 30}
  - {figure: failovers, at-least: 2}
