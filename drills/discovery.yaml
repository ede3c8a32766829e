about: >
  Records read at the stores themselves: by a quiet fleet, by an agent's start, by every agent
  restarting at once, and by the inspection of one shard. A shard has two records in each store, and
  its replicas a registration each in their cells' stores.
seed: 1
fleet:
  shards: {small: 24, one-machine: 450, full: 3600, ten-times: 36000}
timeline:
  - {at: 3s, for: 10s, do: measure, label: quiet}
  - {at: 14s, for: 8s, do: measure, label: one-agent}
  - {at: 15s, for: 200ms, do: kill, target: {name: a-agent1}}
  - {at: 23s, for: 10s, do: measure, label: all-agents}
  - {at: 24s, for: 200ms, do: kill, target: {kind: agent}}
  - {at: 34s, for: 4s, do: measure, label: inspect}
  - {at: 35s, do: command, args: [status, "{shard}"], target: {name: s0001}}
expect:
  - {figure: failovers, at-most: 0}
  - {figure: labels.quiet.records_read, at-most: 0}
goals:
  - {name: "discovery: records read by a quiet fleet", figure: labels.quiet.records_read, at-most: 0}
  - {name: "discovery: records an agent's start reads in its cell, for each shard", figure: labels.one-agent.stores.a.records_read, at-most: 4, times: shards}
  - {name: "discovery: records an agent's start reads globally, for each shard", figure: labels.one-agent.stores.global.records_read, at-most: 3, times: shards}
  - {name: "discovery: records eight agents' starts read, against one's", figure: labels.all-agents.records_read, at-most: 8.8, times: labels.one-agent.records_read}
  - {name: "discovery: records read to inspect one shard", figure: labels.inspect.records_read, at-most: 10}
