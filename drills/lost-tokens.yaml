about: >
  Replicas lose the files of their tokens, or find noise in them. Then a machine returns from a loss of power with an
  empty disk. Each replica must come back with its token, or be replaced under a new id.
seed: 1
fleet:
  hosts: 3
timeline:
  - {at: 1s, do: promise-corrupt, writer: replica, target: {role: follower, shard: s0001, count: 1}, label: one-file}
  - {at: 1s, do: promise-corrupt, writer: host, target: {role: follower, shard: s0002, count: 1}, label: one-file}
  - {at: 1s, do: promise-lost, writer: replica, target: {role: follower, shard: s0003, count: 1}, label: one-file}
  - {at: 3s, do: promise-corrupt, target: {role: follower, shard: s0004, count: 1}, label: both-files}
  - {at: 3s, do: promise-lost, target: {role: follower, shard: s0005, count: 1}, label: both-files}
  - {at: 3s, do: promise-corrupt, target: {role: primary, shard: s0006, count: 1}, label: primary}
  - {at: 30s, for: 3s, do: host-empty, target: {cell: b, count: 1}, label: emptied}
length: 50s
expect:
  - {figure: labels.one-file.wall.max_ms, at-most: 25000}
  - {figure: labels.both-files.wall.max_ms, at-most: 25000}
  - {figure: labels.primary.outages.max_ms, at-most: 5000}
  - {figure: labels.emptied.wall.max_ms, at-most: 30000}
