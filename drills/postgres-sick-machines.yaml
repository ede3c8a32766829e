about: >
  On PostgreSQL at peak load, a fifth of the machines lose half of their time in bursts, as to a hypervisor. Followers break before that and
  during it. P1 must hold on every machine, no primary may move except off a sick one, and repairs on the well machines
  should take at most twice as long as before.
seed: 1
length: 75s
fleet:
  engine: postgres
  gateways: {small: 1, full: 8}
  cells: [{name: a, hosts: 4}, {name: b, hosts: 3}, {name: c, hosts: 3}]
  cores-per-host: {small: 0, one-machine: 2}
  shards: {small: 15, one-machine: 200, full: 1000}
  standard-group:
    name: pay
    cohort: 3
    postgres: {settings: {shared_buffers: 16MB, min_wal_size: 32MB}}
load:
  rate: {small: 500, one-machine: 6000, full: 60000}
timeline:
  - {at: 3s, until: 23s, per-second: &breaks {small: 4, one-machine: 50, full: 200}, do: set, setting: source, value: none, target: {role: follower}, label: calm}
  - {at: 25s, until: 70s, do: steal, take: 50%, target: {kind: machine, share: 20%}, as: sick}
  # A machine is called sick after 5 s, and its primaries then leave.
  - {at: 26s, until: 36s, per-second: *breaks, do: set, setting: source, value: none, target: {role: follower, except: sick}, label: onset}
  - {at: 36s, until: 66s, per-second: *breaks, do: set, setting: source, value: none, target: {role: follower, except: sick}, label: well}
  - {at: 26s, until: 66s, per-second: {small: 1, one-machine: 12, full: 50}, do: set, setting: source, value: none, target: {role: follower, within: sick}, label: sick}
  - {at: 30s, until: 66s, per-second: {small: 0.2, one-machine: 1, full: 4}, do: kill, target: {role: follower, within: sick}, label: sick-killed}
  - {at: 8s, for: 15s, do: measure, label: before}
  - {at: 50s, for: 15s, do: measure, label: during}
expect:
  - {figure: labels.sick.repairs.count, at-least: 10}
goals:
  - {name: "well machines' p99, as a multiple of the calm one", figure: labels.well.repairs.p99_ms, at-most: 2, times: labels.calm.repairs.p99_ms}
