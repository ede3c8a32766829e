about: >
  The control plane with many machines, each a host with three packed replicas. Settings break while the global store is up,
  and while it is silent. The size full has 1,000 hosts, and fits one machine of 32 cores. cases/slow/thousand-hosts also times the status.
seed: 1
length: {small: 20s, one-machine: 45s}
fleet:
  packed: true
  hosts: {small: 3, one-machine: 50, full: 250}
  shards: {small: 12, one-machine: 200, full: 1000}
  standard-group: {name: pay, cohort: 3}
load:
  rate: {small: 50, one-machine: 200, full: 1000}
timeline:
  - {at: 1s, for: 4s, do: measure, label: rest}
  - {at: 5s, until: 10s, per-second: &rate {small: 5, one-machine: 50}, do: set, target: {role: follower}, label: store-up}
  - {at: 10s, until: end-2s, do: freeze, target: {kind: global-store}}
  - {at: 12s, until: end-3s, per-second: *rate, do: set, target: {role: follower}, label: store-silent}
expect:
  - {figure: labels.store-silent.repairs.count, at-least: {small: 10, one-machine: 1000}}
goals:
  - {name: "many hosts: wrong setting, store silent: p99 ms", figure: labels.store-silent.repairs.p99_ms, at-most: 100, floor: setting}
  - {name: "many hosts: cores of all hosts", figure: labels.rest.cost.host.cores, at-most: {small: 0.024, one-machine: 0.4, full: 2}}
