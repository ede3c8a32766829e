about: >
  Shards whose commits wait in their guards lose primaries and power under load. Each primary's log is then ahead of its server's own WAL.
seed: 1
length: 30s
fleet:
  engine: postgres
  cells: [{name: a}, {name: b}, {name: c}]
  shards: 3
  standard-group:
    name: pay
    cohort: 3
    postgres: {settings: {shared_buffers: 16MB, cellmend.commit_wait: guard}}
load:
  rate: 300
  keys: 64
  reads: 20%
  clinging: 5%
  values: [{size: 100, weight: 1000}, {size: 8KiB, weight: 20}, {size: 1MiB, weight: 1}]
timeline:
  - {at: 1s, per-second: 0.4, do: kill, target: {role: primary, overlap: true}}
  - {at: 1s, per-second: 0.1, do: kill, target: {kind: replica, overlap: true}}
  - {at: 1s, per-second: 0.1, do: power-loss, target: {role: primary, overlap: true}}
  - {at: 1s, per-second: 0.1, for: 500ms, up-to: 5s, do: freeze, target: {role: primary, overlap: true}}
  - {at: 1s, per-second: 0.1, for: 1s, up-to: 4s, do: partition, target: {role: primary, overlap: true}}
  - {at: 1s, per-second: 0.15, do: switchover, target: {kind: shard}, amid-faults: true}
expect:
  - {figure: failovers, at-least: 2}
