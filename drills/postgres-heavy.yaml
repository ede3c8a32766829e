about: >
  A few heavy PostgreSQL shards under a heavy load, with servers that must write pages all the time. Standbys are broken and killed,
  and then primaries are killed. At the one-machine size each shard has 4 GiB, so put the lab on a disk with 100 GB free.
seed: 1
length: {small: 60s, one-machine: 75s}
fleet:
  engine: postgres
  cells: [{name: a}, {name: b}, {name: c}]
  gateways: 1
  shards: {small: 2, one-machine: 4, full: 64}
  standard-group:
    name: heavy
    cohort: 3
    postgres: {settings: {shared_buffers: 128MB, checkpoint_timeout: 30s}}
load:
  rate: {small: 600, one-machine: 8000, full: 128000}
  key-skew: 0.5
  keys: 65536
  values: [{size: 1000, weight: 1}]
  # The server would compress a larger value to almost nothing.
  preload: [{group: heavy, size: {small: 128MiB, one-machine: 4GiB, full: 10GiB}, value-size: 1900}]
timeline:
  - {at: 4s, for: 6s, do: measure, label: loaded}
  - {at: 11s, until: {small: 16s, one-machine: 21s}, per-second: 1, do: set, setting: source, value: none, target: {role: follower}, label: set}
  - {at: {small: 18s, one-machine: 24s}, do: kill, target: {role: follower, count: 1}, label: standby}
  - {at: {small: 30s, one-machine: 35s}, every: {small: 12s, one-machine: 9s}, times: {small: 2, one-machine: 4}, do: kill, target: {role: primary, count: 1}, label: primary}
expect:
  - {figure: labels.primary.outages.count, at-least: 2}
goals:
  - {name: "wrong setting: slowest ms", figure: labels.set.repairs.max_ms, at-most: 100}
  - {name: "standby killed: ms", figure: labels.standby.wall.max_ms, at-most: 5000}
  - {name: "primary killed: slowest ms", figure: labels.primary.outages.max_ms, at-most: 300}
