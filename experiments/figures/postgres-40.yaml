about: >
  40 PostgreSQL shards, which is about as many as version 0.3 runs on 32 cores. The clients search for their primaries.
  Standbys break while the global store is dead. Then primaries are killed, and a cell is cut off.
seed: 1
length: 38s
fleet:
  engine: postgres
  cells: [{name: a}, {name: b}, {name: c}]
  groups:
    - {name: pay, shards: 40, cohort: 3, postgres: {settings: {shared_buffers: 16MB, min_wal_size: 32MB}}}
load: {rate: 2000, keys: 64}
timeline:
  - {at: 2s, for: 3s, do: measure, label: loaded}
  - {at: 5s, until: 19s, do: kill, target: {kind: global-store}}
  - {at: 6s, until: 14s, per-second: 13, do: set, setting: source, value: none, target: {role: follower}, label: set}
  - {at: 14s, until: 18s, per-second: 3, do: kill, target: {role: follower}, label: standby}
  - {at: 23s, until: 28s, per-second: 3, do: kill, target: {role: primary}, label: primary}
  - {at: 33s, for: 5s, do: partition, target: {cell: b}, label: cut}
