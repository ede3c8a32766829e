about: >
  On PostgreSQL, followers are replaced under load. Each replacement ends in a term change that keeps the primary, whose
  clients must only wait: no session is dropped, so no write has an unknown outcome.
seed: 1
fleet:
  engine: postgres
  cells: [{name: a}, {name: b}, {name: c}]
  spare-hosts: 1
  shards: 2
load: {rate: 100, keys: 64}
timeline:
  - {at: 1s, for: 24s, do: time-writes, target: {kind: shard}, label: kept}
  - {at: 2s, do: replace, target: {role: follower, shard: s0001, count: 1}}
  - {at: 12s, do: replace, target: {role: follower, shard: s0002, count: 1}}
expect:
  - {figure: failovers, at-most: 0}
  - {figure: writes.unknown, at-most: 0}
  - {name: both replacements join, figure: remedies.swap-ready.took.count, at-least: 2}
goals:
  - {name: "a term change that keeps the primary: longest write ms", figure: labels.kept.writes.max_ms, at-most: 100}
