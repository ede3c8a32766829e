about: >
  Shards with their only eligible follower in one cell lose the link to it, when no failover can help, and must keep their
  primaries as it heals. Then other primaries lose both followers, of which one is far away, and some are made read-only too.
seed: 1
fleet:
  cells: [{name: a}, {name: b}, {name: c}, {name: far}]
  groups:
    - {name: lopsided, shards: 4, placement: {c: 2, far: 1}, prefer-cells: [c]}
    - {name: spread, shards: 4, placement: {a: 1, b: 1, far: 1}, prefer-cells: [a]}
    - {name: locked, shards: 3, placement: {a: 1, b: 1, c: 1}, prefer-cells: [b]}
load: {rate: 600, shard-skew: 0}
timeline:
  - {do: delay, delay: 25ms, target: {name: far}, peers: {name: a}}
  - {do: delay, delay: 25ms, target: {name: far}, peers: {name: b}}
  - {at: 2s, every: 7s, times: 4, for: 2500ms, up-to: 4s, do: partition, target: {name: c}, peers: {name: far}}
  - {at: 32s, for: 15s, do: partition, target: {group: spread, role: primary}, peers: {group: spread, role: follower}, label: far-member}
  - {do: choose, target: {group: locked, role: primary}, as: leaders}
  - {at: 36s, for: 3s, do: disk-slow, delay: 80ms, target: {group: locked, cell: a}}
  - {at: 38s, for: 15s, do: partition, target: {set: leaders}, peers: {group: locked, role: follower}, label: read-only}
  - {at: 38500ms, do: set, setting: read-only, value: "yes", target: {set: leaders, role: primary}}
expect:
  - {name: only the deserted primaries are moved, figure: failovers, at-least: 7, at-most: 7}
  - {figure: labels.far-member.outages.max_ms, at-most: 6000}
  - {figure: labels.read-only.outages.max_ms, at-most: 6000}
