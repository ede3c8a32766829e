about: >
  On PostgreSQL, servers that run and can't do their work. Their processes hang, their files are deleted under them, and their
  ports are blocked. A standby that has lost its files must not be the next primary. Last, large rows cross a thin link.
seed: 1
fleet:
  engine: postgres
  cells: [{name: a}, {name: b}, {name: c}]
  shards: 3
load:
  rate: 60
  keys: 64
  shard-skew: 0
  values: [{size: 100, weight: 60}, {size: 1MiB, weight: 1}]
timeline:
  - {at: 1s, for: 20s, do: freeze-server, target: {role: primary, shard: s0001}, label: postmaster}
  - {at: 1s, for: 20s, do: freeze-server, process: startup, target: {role: follower, shard: s0002, count: 1}, label: replay}
  - {at: 1s, for: 20s, do: block-port, target: {role: primary, shard: s0003}, label: port}
  - {at: 26s, do: disk-empty, live: true, target: {role: primary, shard: s0001, count: 1}, label: files}
  - {at: 26s, do: disk-empty, live: true, target: {role: follower, shard: s0002, count: 1}}
  - {at: 28s, do: kill, target: {role: primary, shard: s0002}, label: after-files}
  - {at: 26s, for: 15s, do: block-port, new-only: true, target: {role: primary, shard: s0003}, label: port}
  - {at: 48s, for: 15s, do: bandwidth, mbit: 12, target: {name: c}}
expect:
  - {figure: labels.postmaster.outages.max_ms, at-most: 10000}
  - {figure: labels.replay.wall.max_ms, at-most: 18000}
  - {figure: labels.port.outages.max_ms, at-most: 10000}
  - {figure: labels.files.outages.max_ms, at-most: 10000}
  - {figure: labels.after-files.outages.max_ms, at-most: 10000}
