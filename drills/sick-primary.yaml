about: >
  One primary at a time is alive but sick: its disk is slow, its link is slow or lossy, even one way, or clients can't reach its port.
  Another stalls while its cell has no agent. Each must be moved within 5 s, and only once.
seed: 1
load: {shard-skew: 0}
timeline:
  - {at: 2s, for: 12s, do: disk-slow, delay: 300ms, target: {role: primary, shard: s0001}, label: slow-disk}
  - {at: 8s, for: 12s, do: disk-slow, delay: 1200ms, target: {role: primary, shard: s0002}, label: very-slow-disk}
  - {at: 14s, for: 12s, do: delay, delay: 150ms, target: {role: primary, shard: s0003}, label: slow-link}
  - {at: 20s, for: 12s, do: loss, drop: 20%, target: {role: primary, shard: s0004}, label: lossy-link}
  - {at: 26s, for: 12s, do: block-port, target: {role: primary, shard: s0005}, label: port}
  - {at: 32s, for: 12s, do: block-port, new-only: true, target: {role: primary, shard: s0006}, label: new-clients}
  - {at: 34s, for: 10s, do: loss, drop: 30%, one-way: true, target: {role: follower, shard: s0007}, peers: {role: primary, shard: s0007}, label: lossy-inward}
  - {at: 45s, for: 14s, do: kill, target: {kind: agent, cell: d}}
  - {at: 46s, for: 12s, do: disk-stall, target: {role: primary, cell: d, count: 1}, label: no-agents}
expect:
  - {name: each is moved once, figure: failovers, at-least: 8, at-most: 8}
  - {figure: labels.slow-disk.slowdowns.max_ms, at-most: 5000}
  - {figure: labels.very-slow-disk.slowdowns.max_ms, at-most: 5000}
  - {figure: labels.slow-link.slowdowns.max_ms, at-most: 5000}
  - {figure: labels.lossy-link.slowdowns.max_ms, at-most: 5000}
  - {figure: labels.port.outages.max_ms, at-most: 5000}
  - {figure: labels.new-clients.outages.max_ms, at-most: 5000}
  - {figure: labels.no-agents.outages.max_ms, at-most: 5000}
goals:
  - {name: "primary's disk slow: ms until usual latency", figure: labels.slow-disk.slowdowns.max_ms, at-most: 5000}
  - {name: "primary's link slow: ms until usual latency", figure: labels.slow-link.slowdowns.max_ms, at-most: 5000}
  - {name: "primary's link lossy: ms until usual latency", figure: labels.lossy-link.slowdowns.max_ms, at-most: 5000}
  - {name: "primary's port blocked: ms until a new client writes", figure: labels.port.outages.max_ms, at-most: 5000}
  - {name: "sick primaries: needless failovers", figure: needless_failovers, at-most: 0}
