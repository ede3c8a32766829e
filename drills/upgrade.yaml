about: >
  A fleet is upgraded one machine at a time, under load and with faults while the builds are mixed.
  --from names the directory of the older programs; without it, this is a rolling restart.
  It runs on every engine. The load goes on past its length until the last machine has been upgraded.
seed: 1
length: 55s
fleet:
  cells: [{name: a}, {name: b}, {name: c}]
  hosts: 3
  shards: 6
load:
  rate: 200
  reads: 20%
timeline:
  - {at: 2s, delay: 5s, do: upgrade, target: {kind: host}, label: upgrade}
  # Cell a is upgraded by about 15 s, and b by about 30 s.
  - {at: 1s, per-second: 0.5, until: 45s, do: set, setting: apply, value: "no", target: {role: follower}}
  - {at: 5s, every: 10s, times: 4, do: kill, target: {role: primary, count: 1}}
  - {at: 10s, every: 10s, times: 4, do: switchover, target: {kind: shard, count: 1}, amid-faults: true}
  - {at: 9s, every: 15s, times: 2, do: disk-empty, target: {role: follower, count: 1}}
  - {at: 19s, do: replace, target: {cell: c, role: follower, count: 1}, amid-faults: true}
  # Each build's agents in turn do the other's failovers.
  - {at: 14s, for: 3s, do: freeze, target: {kind: agent, cell: c}}
  - {at: 23500ms, for: 3s, do: kill, target: {kind: agent, cell: a}}
  - {at: 29s, for: 2s, do: freeze, target: {kind: global-store}}
  - {at: 34s, for: 2500ms, do: freeze, target: {role: primary, count: 1}}
expect:
  - {figure: labels.upgrade.faults, at-least: 9}
  - {figure: outages.primary-killed.count, at-least: 4}
