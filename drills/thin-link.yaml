about: >
  Replication crosses links that are slow, though faster than the load, and a follower falls megabytes behind on one.
  Then a machine's link drops every large packet, so that it answers every check and carries no large value.
seed: 1
fleet:
  cells: [{name: a}, {name: b}, {name: c}]
  groups:
    - {name: blobs, shards: 2, cohort: 3, prefer-cells: [a]}
load:
  rate: 20
  keys: 32
  shard-skew: 0
  values: [{size: 100, weight: 4}, {size: 4KiB, weight: 5}, {size: 512KiB, weight: 1}]
timeline:
  - {at: 1s, for: 12s, do: keep-down, target: {cell: c}, label: behind}
  - {at: 12s, for: 26s, do: bandwidth, mbit: 8, target: {name: c}}
  # Every link is then as thin as the primaries', so no other member would do better.
  - {at: 26s, for: 12s, do: bandwidth, mbit: 8, target: {name: b}, peers: {name: a}}
  - {at: 42s, for: 15s, do: loss, drop: 100%, larger-than: 1400, target: {name: a}, label: large-packets}
length: 65s
expect:
  - {name: the followers catch up before the link is restored, figure: labels.behind.stopped.max_ms, at-most: 20000}
  - {figure: labels.large-packets.slowdowns.max_ms, at-most: 8000}
  - {figure: failovers, at-least: 2, at-most: 2}
