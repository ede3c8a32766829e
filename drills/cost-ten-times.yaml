about: >
  What agents cost with ten times the size's replicas, packed, and no more agents. Cost is flat if each
  figure is no higher than in control-plane at the same size.
seed: 1
fleet:
  packed: true
  shards: {small: 120, one-machine: 4500, full: 36000}
load:
  rate: {small: 200, one-machine: 2000}
  # A client for each cell would need more sockets than one process may have.
  cells: [a]
timeline:
  - {at: 5s, for: 15s, do: measure, label: quiet}
expect:
  - {figure: failovers, at-most: 0}
goals:
  - {name: "ten times the replicas: agent cores for each 1,000", figure: labels.quiet.cost.agent.cores_per_1000, at-most: {one-machine: 0.25}}
  - {name: "ten times the replicas: agent MB for each 1,000", figure: labels.quiet.cost.agent.mb_per_1000, at-most: {one-machine: 150}}
