about: >
  Most primaries die while the global store is down, so every failover waits for it. Agents go on
  repairing the other shards' followers. Run it with --length 21m for an outage of 20 minutes.
seed: 1
length: 45s
fleet:
  packed: {small: true, full: false}
  shards: {small: 60, one-machine: 3300, full: 3600}
load:
  rate: {small: 200, one-machine: 2000, full: 410000}
  # On one machine, each cell's client would search for every dead primary, all from one process.
  cells: {one-machine: [a], full: [a, b, c, d]}
timeline:
  - {do: choose, target: {kind: shard, count: {small: 48, one-machine: 3000}}, as: victims}
  - {at: 1s, until: 7s, per-second: &rate {small: 10, one-machine: 50}, do: set, target: &bystander {role: follower, except: victims}, label: usual}
  - {at: 8s, until: end-12s, do: kill, target: {kind: global-store}}
  - {at: 10s, do: kill, target: {role: primary, shards-of: victims}, label: deferred}
  - {at: 16s, until: end-13s, per-second: 5, do: set, target: *bystander, label: waiting}
  - {at: end-12s, until: end-5s, per-second: *rate, do: set, target: *bystander, label: stampede}
  - {at: end-14s, until: end-2s, do: measure, label: stampede}
expect:
  - {figure: outages.after-store-returned.count, at-least: {small: 48, one-machine: 3000}}
goals:
  - {name: "stampede: all taking writes, ms after the store's first", figure: outages.after-store-returned.max_ms, at-most: 1500, floor: failover}
  - {name: "stampede: store request p99 ms", figure: labels.stampede.stores.global.latency.p99_ms, at-most: 50}
  - {name: "stampede: lock attempts for each failover", figure: lock_attempts_each, at-most: 1.2}
  - {name: "stampede: replica repair p99, against the usual", figure: labels.stampede.repairs.p99_ms, at-most: 2, times: labels.usual.repairs.p99_ms}
