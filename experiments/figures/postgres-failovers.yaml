about: The failovers of drills/postgres-fleet.yaml, closer together, and with no wrong settings.
seed: 1
length: 46s
fleet:
  engine: postgres
  gateways: 1
  shards: {small: 4, one-machine: 200}
  standard-group:
    name: pay
    cohort: 3
    postgres: {settings: {shared_buffers: 16MB, min_wal_size: 32MB}}
load:
  rate: {small: 80, one-machine: 4000}
  preload: [{group: pay, size: 1MiB, value-size: 1900}]
timeline:
  - {at: 8s, until: 11s, per-second: {small: 0.6, one-machine: 5}, do: kill, target: {role: follower}, label: standby}
  - {at: 11s, until: 16s, per-second: {small: 0.5, one-machine: 4}, do: kill, target: {role: primary}, label: primary}
  - {at: 19s, for: 6s, do: partition, target: {cell: b}, label: cut}
  - {at: 34s, for: 6s, do: power-loss, target: {kind: machine, cell: c}, label: power}
