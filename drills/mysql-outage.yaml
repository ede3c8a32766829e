about: >
  MySQL's followers are broken while the global store is up, and then while it is silent and while it
  is dead. With the store back, primaries are killed and frozen.
seed: 1
length: 48s
fleet:
  engine: mysql
  cells: [{name: a}, {name: b}, {name: c}]
  shards: 3
load:
  rate: 100
  reads: 20%
  clinging: 5%
timeline:
  - {at: 1s, until: 6s, per-second: 1, do: set, setting: apply, value: "no", target: {role: follower}, label: store-up}
  - {at: 1s, until: 6s, per-second: 1, do: set, setting: source, value: none, target: {role: follower}, label: store-up}

  - {at: 7s, for: 9s, do: freeze, target: {kind: global-store}}
  - {at: 8s, until: 15s, per-second: 1, do: set, setting: apply, value: "no", target: {role: follower}, label: store-down}
  - {at: 8s, until: 15s, per-second: 1, do: set, setting: source, value: none, target: {role: follower}, label: store-down}

  - {at: 17s, for: 11s, do: kill, target: {kind: global-store}}
  - {at: 18s, until: 21s, per-second: 1, do: set, setting: source, target: {role: follower}, label: store-down}
  - {at: 21s, do: kill, target: {role: follower, count: 1}, label: follower-killed}
  - {at: 22s, do: set, setting: read-only, value: "no", target: {role: follower, count: 1}, label: made-writable}
  - {at: 23s, do: disk-empty, target: {role: follower, count: 1}, label: emptied}

  - {at: 34s, every: 2s, times: 3, do: kill, target: {role: primary, count: 1}, label: killed}
  - {at: 41s, for: 4s, do: freeze, target: {role: primary, count: 1}, label: frozen}
expect:
  - {figure: labels.store-down.repairs.count, at-least: 5}
  - {figure: failovers, at-least: 3}
goals:
  - {name: "broken follower, store up: slowest ms", figure: labels.store-up.repairs.max_ms, at-most: 1000}
  - {name: "broken follower, store down: slowest ms", figure: labels.store-down.repairs.max_ms, at-most: 1000}
  - {name: "primary killed: longest write outage ms", figure: labels.killed.outages.max_ms, at-most: 2000}
  - {name: "primary frozen: longest write outage ms", figure: labels.frozen.outages.max_ms, at-most: 1500}
