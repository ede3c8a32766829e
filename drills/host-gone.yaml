about: >
  A machine is destroyed for good, and its replicas are replaced on the cell's other hosts.
  Then several machines lose power at once, and return.
seed: 1
fleet:
  spare-hosts: 1
timeline:
  - {at: 2s, do: destroy, target: {kind: machine, name: c-host1}, label: destroyed}
  - {at: 36s, for: 8s, do: power-loss, target: {kind: machine, cell: b, share: 50%}, label: power-lost}
length: 55s
expect:
  - {figure: repairs.host-gone.count, at-least: 1}
goals:
  - {name: "follower's host gone: slowest replacement following, ms", figure: repairs.host-gone.max_ms, at-most: 10000, floor: replacement}
