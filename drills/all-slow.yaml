about: >
  Writes are slow, and no other member would do better: every disk of a shard is slow, only the followers' are, all the
  cells are far apart, or the load is too high. Nothing may move.
seed: 1
fleet:
  cells: [{name: a}, {name: b}, {name: c}]
load:
  shard-skew: 0
  changes:
    - {at: 48s, rate: {small: 30000, one-machine: 150000, full: 2000000}}
    - {at: 56s, rate: {small: 200, one-machine: 5500, full: 410000}}
timeline:
  - {at: 2s, for: 12s, do: disk-slow, delay: 300ms, target: {shard: s0001}}
  - {at: 2s, for: 12s, do: disk-slow, delay: 700ms, target: {shard: s0002}}
  - {at: 2s, for: 12s, do: disk-slow, delay: 400ms, target: {shard: s0003, role: follower}}
  # The primary is the slowest, but not by enough to be worth an outage.
  - {at: 2s, for: 12s, do: disk-slow, delay: 200ms, target: {shard: s0004}}
  - {at: 4s, for: 9s, do: disk-slow, delay: 60ms, target: {shard: s0004, role: primary}}
  - {at: 17s, for: 10s, do: disk-slow, delay: 150ms, target: {kind: replica}}
  - {at: 31s, for: 12s, do: delay, delay: 120ms, target: {name: a}}
  - {at: 31s, for: 12s, do: delay, delay: 120ms, target: {name: b}, peers: {name: c}}
length: 68s
expect:
  - {figure: failovers, at-most: 0}
goals:
  - {name: "all members slow, or too much load: needless failovers", figure: needless_failovers, at-most: 0}
