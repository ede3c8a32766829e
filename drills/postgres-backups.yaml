about: >
  On PostgreSQL, a primary is killed in the middle of a backup, under load. The load then pauses, and the shard is restored to a moment
  in that pause, with a failover while it is prepared. So the restored shard must have every acknowledged write, and then take more.
  It needs pgBackRest.
seed: 1
length: 62s
fleet:
  engine: postgres
  cells: [{name: a}, {name: b}, {name: c}]
  groups:
    - {name: payments, shards: 1, cohort: 3, postgres: {backup: {repository: {path: /mnt/archive}}}}
load:
  rate: 100
  keys: 64
  changes: [{at: 16s, rate: 0}, {at: 54s, rate: 100}]
timeline:
  - {at: 6s, do: command, args: [backup, s0001, --full]}
  - {at: 7s, do: kill, target: {role: primary, count: 1}, label: mid-backup}
  - {at: 22s, do: command, target: {shard: s0001}, args: [restore, "{shard}", --to, "{at 21s}", --yes]}
  - {at: 23s, do: failover, target: {shard: s0001}}
  - {at: 55s, do: command, args: [backup, s0001]}
expect:
  - {name: the restore is made, figure: remedies.restore.took.count, at-least: 1}
  - {figure: failovers, at-least: 2}
