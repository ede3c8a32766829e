about: >
  postgres-fleet.yaml with a pool at each port, and a crowd of clients that are mostly idle: 200,000 at the full size,
  which is for 32 machines of 8 cores with a gateway on each.
seed: 1
length: {small: 75s, one-machine: 115s}
fleet:
  engine: postgres
  gateways: {small: 1, full: 11}
  shards: {small: 4, one-machine: 200, full: 1000}
  standard-group:
    name: pay
    cohort: 3
    postgres:
      settings: {shared_buffers: 16MB, min_wal_size: 32MB, cellmend.pool_size: 16}
load:
  rate: {small: 80, one-machine: 4000, full: 60000}
  hot-connections: 32
  idle-connections: {small: 200, one-machine: 6000, full: 200000}
  idle-write-every: {small: 20s, one-machine: 60s, full: 120s}
  logins: {small: 2, one-machine: 10, full: 200}
  # The server would compress a larger value to almost nothing.
  preload: [{group: pay, size: {small: 1MiB, full: 20MiB}, value-size: 1900}]
timeline:
  - {at: 4s, for: 6s, do: measure, label: loaded}
  - {at: 10s, until: {small: 27s, one-machine: 42s}, do: kill, target: {kind: global-store}}
  - at: 11s
    until: &broken {small: 20s, one-machine: 32s}
    per-second: {small: 2, one-machine: 50, full: 200}
    do: set
    setting: source
    value: none
    target: {role: follower}
    label: set
  - at: *broken
    until: {small: 25s, one-machine: 39s}
    per-second: {small: 0.6, one-machine: 5, full: 20}
    do: kill
    target: {role: follower}
    label: standby
  - at: {small: 30s, one-machine: 48s}
    until: {small: 37s, one-machine: 58s}
    per-second: {small: 0.5, one-machine: 4, full: 16}
    do: kill
    target: {role: primary}
    label: primary
  - {at: {small: 40s, one-machine: 65s}, for: 8s, do: partition, target: {cell: b}, label: cut}
  - {at: {small: 58s, one-machine: 90s}, for: 8s, do: power-loss, target: {kind: machine, cell: c}, label: power}
expect:
  - {figure: labels.set.repairs.count, at-least: {small: 10, one-machine: 1000}}
  - {figure: labels.primary.outages.count, at-least: 2}
goals:
  - {name: "wrong setting, store dead: p99 ms", figure: labels.set.repairs.p99_ms, at-most: {small: 50, full: 100}}
  - {name: "standby killed: median ms", figure: labels.standby.repairs.p50_ms, at-most: 200}
  - {name: "primary killed: median ms", figure: labels.primary.outages.p50_ms, at-most: {small: 170, full: 300}}
  - {name: "a cell cut off: slowest ms", figure: labels.cut.outages.max_ms, at-most: {small: 1500, full: 2500}}
  - {name: "a cell back from a power cut: slowest ms", figure: labels.power.stopped.max_ms, at-most: 10000}
