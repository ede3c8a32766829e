about: >
  Guards share processes. Single replicas are killed while their neighbours go on. Then a whole node is killed, another freezes,
  and a guard crashes a third. Last, replicas are killed in nodes whose hosts have been restarted. It suits any engine.
seed: 1
length: {small: 50s, one-machine: 70s}
fleet:
  cells: [{name: a}, {name: b}, {name: c}]
  hosts: {small: 1, one-machine: 2}
  guards-per-node: {small: 4, one-machine: 32}
  shards: {small: 8, one-machine: 200}
  standard-group: {name: pay, cohort: 3}
load:
  rate: {small: 100, one-machine: 4000}
timeline:
  - {at: 1s, for: 3s, do: measure, label: loaded}
  - {at: 4s, until: 9s, per-second: {small: 1, one-machine: 5}, do: kill, target: {role: follower}, label: follower}
  - {at: 9s, until: 13s, per-second: {small: 0.8, one-machine: 4}, do: kill, target: {role: primary}, label: primary}
  - {at: 16s, do: kill-node, target: {kind: replica, cell: a, count: 1}, label: killed}
  - {at: 24s, do: freeze-node, target: {kind: replica, cell: b, count: 1}, label: frozen}
  - {at: 35s, do: crash-guard, target: {kind: replica, cell: c, count: 1}, label: crashed}
  - {at: 42s, for: 1s, do: kill, target: {kind: host}}
  - {at: 45s, until: 48s, per-second: {small: 1, one-machine: 5}, do: kill, target: {role: follower}, label: later}
expect:
  - {figure: labels.killed.wall.max_ms, at-most: 30000}
  - {figure: labels.frozen.wall.max_ms, at-most: 30000}
  - {figure: labels.crashed.wall.max_ms, at-most: 30000}
