about: >
  Every host of a fleet is replaced, under load: a new machine joins with a token, and the old host is retired.
  No agent restarts, and no file is copied. It runs on simdb and on PostgreSQL.
seed: 1
length: 60s
fleet:
  cells: [{name: a}, {name: b}, {name: c}]
  hosts: 2
  new-hosts: 2
  shards: 6
load:
  rate: 200
  reads: 20%
timeline:
  - {at: 2s, delay: 15s, do: replace-host, target: {kind: host, cell: a}, label: turnover}
  - {at: 7s, delay: 15s, do: replace-host, target: {kind: host, cell: b}, label: turnover}
  - {at: 12s, delay: 15s, do: replace-host, target: {kind: host, cell: c}, label: turnover}
  # Primaries move between hosts from the file and hosts that have joined.
  - {at: 15s, every: 10s, times: 5, do: switchover, target: {kind: shard, count: 1}, amid-faults: true}
expect:
  - {figure: labels.turnover.faults, at-least: 6}
