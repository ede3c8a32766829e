about: >
  With the global store silent: every follower of a cell is wrong at once, followers are killed,
  and followers with 64 MiB of data lose their disks.
seed: 1
fleet:
  shards: {small: 12, one-machine: 450, full: 3600}
  groups:
    - {name: large, shards: 1, cohort: 4}
load:
  # With what the load adds, this comes to just under 64 MiB.
  preload: [{group: large, size: 63MiB}]
timeline:
  - {at: 1s, until: end-1s, do: freeze, target: {kind: global-store}}
  - {at: 3s, every: 4s, times: 3, do: set, target: {role: follower, cell: b}, label: whole-cell}
  - {at: 15s, until: 35s, per-second: {small: 3, one-machine: 54, full: 60}, do: kill, target: {role: follower}, label: killed}
  - {at: 37s, every: 6s, times: 3, do: disk-empty, target: {role: follower, group: large, count: 1}, label: emptied}
length: 56s
expect:
  - {figure: failovers, at-most: 0}
  - {figure: labels.killed.repairs.count, at-least: 30}
goals:
  - {name: "every follower of one cell wrong: slowest ms", figure: labels.whole-cell.repairs.max_ms, at-most: 3000, floor: setting}
  - {name: "follower killed: p99 ms", figure: labels.killed.repairs.p99_ms, at-most: 1000, floor: restart}
  - {name: "follower's disk emptied, 64 MiB: slowest ms", figure: labels.emptied.repairs.max_ms, at-most: 5000}
