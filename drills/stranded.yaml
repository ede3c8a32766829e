about: >
  A machine is emptied, and before its followers are replaced their primaries lose power. No safe failover is left. Each
  shard must wait, name the member that it waits for, and recover with an operator's waiver. No write may be lost.
seed: 1
length: 25s
fleet:
  cells: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c, hosts: 2}]
  groups:
    - {name: three, shards: 2, cohort: 3, prefer-cells: [a]}
timeline:
  - {at: 2s, for: 6s, do: host-empty, target: {cell: b, count: 1}}
  - {at: 3s, do: power-loss, target: {role: primary, overlap: true}, label: stranded}
expect:
  - {figure: waivers, at-least: 2, at-most: 2}
  - {name: each waits for its operator, figure: labels.stranded.outages.p50_ms, at-least: 5000}
  - {figure: labels.stranded.outages.max_ms, at-most: 15000}
