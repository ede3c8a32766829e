about: >
  A switchover fences its shard and then can't commit for 40 s, since the global store has stopped taking
  writes. With no primary to follow, each follower's settings must still be put right after a short grace.
seed: 1
fleet:
  shards: {small: 8, one-machine: 450, full: 3600}
  groups:
    - {name: busy, shards: 1, cohort: 7}
timeline:
  - {do: choose, target: {group: busy, role: follower, count: 1}, as: laggard}
  # The laggard keeps the switchover between its lock and its fence until the store is read-only.
  - {at: 1s, for: 4s, do: hold, target: {set: laggard}}
  - {at: 2s, do: set, setting: apply, target: {set: laggard}}
  - {at: 3s, do: switchover, target: {set: laggard}, may-fail: true}
  - {at: 4500ms, for: 41s, do: store-read-only, target: {kind: global-store}}
  - {at: 6s, until: 43s, per-second: 2, do: set, value: "no", target: {group: busy, role: follower, except: laggard, overlap: true}, label: fenced}
expect:
  - {name: the followers have no primary to follow, figure: labels.fenced.stopped.count, at-least: 30}
goals:
  - {name: "convoy after the fence: p99 ms until the settings are right", figure: labels.fenced.stopped.p99_ms, at-most: 2100}
  - {name: "convoy after the fence: faults never put right", figure: labels.fenced.repairs.unfinished, at-most: 0}
