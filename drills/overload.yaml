about: >
  The load rises to about four times what a small PostgreSQL fleet can carry on four cores, and then falls. The writes that are
  acknowledged should never fall as it rises. Followers break at the peak, and no primary may move. Scale it to a machine with --rate.
seed: 1
length: 85s
fleet:
  engine: postgres
  cells: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c, hosts: 1}]
  gateways: 1
  shards: {small: 12, one-machine: 96}
  standard-group: {name: pay, cohort: 3}
load:
  # With no such bound, the clients' own queue outgrows their patience, and then costs them a connection for each request.
  backlog: 128
  rate: {small: 1500, one-machine: 12000}
  changes:
    - {at: 10s, rate: {small: 3000, one-machine: 24000}}
    - {at: 25s, rate: {small: 6000, one-machine: 48000}}
    - {at: 50s, rate: {small: 12000, one-machine: 96000}}
    - {at: 80s, rate: {small: 500, one-machine: 4000}}
timeline:
  - {at: 2s, until: 10s, do: measure, label: step1}
  - {at: 12s, until: 25s, do: measure, label: step2}
  - {at: 30s, until: 50s, do: measure, label: step3}
  - {at: 60s, until: 80s, do: measure, label: step4}
  - {at: 55s, until: 75s, per-second: {small: 1, one-machine: 8}, do: set, setting: source, value: none, target: {role: follower}, label: peak}
expect:
  - {figure: failovers, at-most: 0}
goals:
  - {name: "writes at the third step, over the second", figure: labels.step3.acknowledged_per_second, at-least: 0.95, times: labels.step2.acknowledged_per_second}
  - {name: "writes at the fourth step, over the third", figure: labels.step4.acknowledged_per_second, at-least: 0.95, times: labels.step3.acknowledged_per_second}
