about: >
  An operator adds a member to each shard, and one of the new members' hosts dies for good before they start. The cohorts
  must still grow, and meanwhile other faults of those shards must be repaired.
seed: 1
fleet:
  hosts: 2
  groups:
    - {name: growing, shards: 4, placement: {a: 1, b: 1, c: 1}}
timeline:
  - {at: 1s, for: 4s, do: hold-requests, request: start, target: {kind: agent, cell: d}}
  - at: 2s
    do: command
    args: [apply, "{file}", --wait, 45s]
    file: |
      groups:
        - {name: growing, shards: 4, placement: {a: 1, b: 1, c: 1, d: 1}}
  - {at: 4s, do: destroy, target: {kind: machine, name: d-host1}}
  - {at: 9s, do: kill, target: {role: primary, cell: a}, label: meanwhile}
  - {at: 9s, do: kill, target: {role: primary, cell: b}, label: meanwhile}
length: 40s
expect:
  - {figure: labels.meanwhile.outages.max_ms, at-most: 5000}
