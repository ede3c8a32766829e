about: >
  The promises' exceptions. A primary and a follower are both down, and an operator accepts data loss; none is
  lost, since the follower went first. A replacement waits out a longer delay. Lost disks need more than 64 MiB.
seed: 1
fleet:
  spare-hosts: 1
  groups:
    - {name: waived, shards: 1, cohort: 4}
    - {name: patient, shards: 4, cohort: 3, replace-after: 35s}
    - {name: large, shards: 1, cohort: 3}
load:
  preload: [{group: large, size: 160MiB}]
timeline:
  - {at: 1s, until: 10s, do: keep-down, target: {group: waived, role: follower, count: 1}}
  - {at: 3s, until: 10s, do: keep-down, target: {group: waived, role: primary, overlap: true}}
  - {at: 6s, do: failover, accept-data-loss: true, target: {group: waived}}
  - {at: 12s, do: disk-empty, target: {group: large, role: follower, count: 1}}
  - {at: 17s, do: disk-corrupt, target: {group: large, role: follower, count: 1}}
  # By now the waived replicas are back in the cohort, and count in a failover.
  - {at: 20s, do: kill, target: {group: waived, role: primary, count: 1}}
  - {at: 24s, do: destroy, target: {kind: machine, name: c-host1}}
length: 72s
expect:
  - {figure: waivers, at-least: 1, at-most: 1}
  - {figure: outages.primary-killed.count, at-least: 2}
  - {figure: stopped.large-reseed.count, at-least: 2}
  - {figure: stopped.operator-delay.count, at-least: 1}
