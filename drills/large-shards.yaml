about: >
  Shards of very unequal size. With the global store silent a follower of each is killed, and another loses its disk. Then
  their primaries are killed. At the one-machine size one has 1 GiB in 20 million keys, which takes minutes to write.
seed: 1
fleet:
  shards: 4
  groups:
    - {name: many-keys, shards: 1, cohort: 3}
    - {name: large-values, shards: 1, cohort: 3}
load:
  rate: 400
  preload:
    - {group: many-keys, size: {small: 8MiB, one-machine: 1GiB}, value-size: 53}
    - {group: large-values, size: {small: 256MiB, one-machine: 4GiB}}
timeline:
  - {at: 1s, until: 50s, do: freeze, target: {kind: global-store}}
  - {at: 2s, do: kill, target: {role: follower, group: many-keys, count: 1}, label: keys-killed}
  - {at: 2s, do: kill, target: {role: follower, group: large-values, count: 1}, label: values-killed}
  - {at: 17s, for: 5s, do: time-writes, target: {group: many-keys}, label: before}
  - {at: 22s, for: 5s, do: time-writes, target: {group: many-keys}, label: copying}
  - {at: 22s, do: disk-empty, target: {role: follower, group: many-keys, count: 1}, label: keys-emptied}
  - {at: 22s, do: disk-empty, target: {role: follower, group: large-values, count: 1}, label: values-emptied}
  - {at: 58s, do: kill, target: {role: primary, group: many-keys, count: 1}, label: primary}
  - {at: 58s, do: kill, target: {role: primary, group: large-values, count: 1}, label: primary}
length: 65s
expect:
  - {figure: failovers, at-least: 2, at-most: 2}
goals:
  - {name: "follower of many keys killed: repair ms", figure: labels.keys-killed.wall.max_ms, at-most: 10000}
  - {name: "follower of many keys loses its disk: repair ms", figure: labels.keys-emptied.wall.max_ms, at-most: 15000}
  - {name: "follower of many keys loses its disk: its shard's write p99, against the usual", figure: labels.copying.writes.p99_ms, at-most: 2, times: labels.before.writes.p99_ms}
  - {name: "primary of a large shard killed: write outage ms", figure: labels.primary.outages.max_ms, at-most: 300}
