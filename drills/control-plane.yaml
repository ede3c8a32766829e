about: >
  What the control plane costs for each replica, with packed replicas and a light load. Compare
  --size full with --size ten-times, which has ten times the replicas and ten times the agents.
seed: 1
fleet:
  packed: true
  agents: {small: 2, ten-times: 20}
load:
  rate: {small: 200, one-machine: 2000}
timeline:
  - {at: 5s, for: 15s, do: measure, label: quiet}
  - {at: 21s, for: 14s, do: freeze, target: {kind: global-store}}
  - {at: 23s, until: 33s, per-second: {small: 10, one-machine: 120}, do: set, target: {role: follower}, label: store-silent}
expect:
  - {figure: failovers, at-most: 0}
  - {figure: labels.quiet.records_read, at-most: 0}
goals:
  - {name: "control plane: agent cores for each 1,000 replicas", figure: labels.quiet.cost.agent.cores_per_1000, at-most: {one-machine: 0.25}}
  - {name: "control plane: agent MB for each 1,000 replicas", figure: labels.quiet.cost.agent.mb_per_1000, at-most: {one-machine: 150}}
  - {name: "control plane: wrong setting, store silent: p99 ms", figure: labels.store-silent.repairs.p99_ms, at-most: {small: 100, full: 250}, floor: setting}
