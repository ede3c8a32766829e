about: >
  A switchover holds its shard's global lock for 40 s, waiting for a target that does not apply.
  Wrong settings on the shard's other followers must be repaired as fast as with no lock held.
seed: 1
fleet:
  shards: {small: 8, one-machine: 450, full: 3600}
  groups:
    - {name: busy, shards: 1, cohort: 7}
timeline:
  - {do: choose, target: {group: busy, role: follower, count: 1}, as: laggard}
  - {at: 1s, until: 21s, per-second: &rate {small: 5, one-machine: 52}, do: set, target: &other {group: busy, role: follower, except: laggard, overlap: true}, label: no-lock}
  - {at: 22s, for: 43s, do: hold, target: {set: laggard}}
  - {at: 23s, do: set, setting: apply, target: {set: laggard}}
  - {at: 24500ms, do: switchover, target: {set: laggard}}
  - {at: 25s, until: 45s, per-second: *rate, do: set, target: *other, label: lock-held}
  - {at: 45s, until: 63s, per-second: 1, do: set, target: *other, label: lock-held}
expect:
  - {name: the lock is held for 40 s, figure: remedies.switchover.took.max_ms, at-least: 40000}
  - {figure: labels.lock-held.repairs.count, at-least: 30}
  - {figure: failovers, at-least: 1, at-most: 1}
goals:
  - {name: "convoy: repair p99 ms with the lock held", figure: labels.lock-held.repairs.p99_ms, at-most: {small: 100, full: 250}, floor: setting}
  - {name: "convoy: within 10% of the figure with no lock held", figure: labels.lock-held.repairs.p99_ms, at-most: 1.1, times: labels.no-lock.repairs.p99_ms}
