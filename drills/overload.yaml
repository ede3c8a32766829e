about: >
  The load rises to about four times what a small PostgreSQL fleet can carry on four cores, and then falls. The writes that are
  acknowledged should never fall as it rises. Followers break at the peak, and no primary may move. Scale it to a machine with --rate.
  Its goals are missed today, since the clients' own queue outgrows their patience. With `backlog: 128` under `load`, it does not.
seed: 1
length: 75s
fleet:
  engine: postgres
  cells: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c, hosts: 1}]
  gateways: 1
  shards: {small: 12, one-machine: 96}
  standard-group: {name: pay, cohort: 3}
load:
  rate: {small: 1500, one-machine: 12000}
  changes:
    - {at: 8s, rate: {small: 3000, one-machine: 24000}}
    - {at: 20s, rate: {small: 6000, one-machine: 48000}}
    - {at: 42s, rate: {small: 12000, one-machine: 96000}}
    - {at: 70s, rate: {small: 500, one-machine: 4000}}
timeline:
  - {at: 2s, until: 8s, do: measure, label: step1}
  - {at: 10s, until: 20s, do: measure, label: step2}
  - {at: 25s, until: 42s, do: measure, label: step3}
  - {at: 50s, until: 70s, do: measure, label: step4}
  - {at: 47s, until: 67s, per-second: {small: 1, one-machine: 8}, do: set, setting: source, value: none, target: {role: follower}, label: peak}
expect:
  - {figure: failovers, at-most: 0}
goals:
  - {name: "writes at the third step, over the second", figure: labels.step3.acknowledged_per_second, at-least: 0.95, times: labels.step2.acknowledged_per_second}
  - {name: "writes at the fourth step, over the third", figure: labels.step4.acknowledged_per_second, at-least: 0.95, times: labels.step3.acknowledged_per_second}
