about: >
  What makes an agent careful must not delay the repairs that would work. In one cell slow followers fall off the log again
  and again, in another starts fail for a while, in a third one agent's requests are all lost, and a fourth's agents are shut in.
seed: 1
fleet:
  cells: [{name: home}, {name: a}, {name: b}, {name: c}, {name: d}]
  groups:
    - {name: hot, shards: 3, placement: {home: 1, a: 1, b: 1}, prefer-cells: [home]}
    - {name: rest, shards: 3, placement: {home: 1, a: 1, c: 1, d: 1}, prefer-cells: [home]}
    - {name: reboot, shards: 2, placement: {home: 1, b: 1, d: 1}, prefer-cells: [home]}
load:
  rate: 400
  shard-skew: 0
  keys: 16
  values: [{size: 128KiB}]
timeline:
  - {at: 1s, for: 50s, do: disk-slow, delay: 600ms, target: {group: hot, cell: a}}
  - {at: 38s, do: freeze, target: {group: rest, cell: a}, label: starved}

  - {at: 1s, for: 45s, do: kill, target: {name: b-agent1}}
  - {at: 2s, for: 18s, do: keep-down, target: {group: reboot, cell: b}, label: restarted}

  - {at: 1s, for: 30s, do: late-requests, target: {name: c-agent1}, may-fail: true}
  - {at: 1s, for: 30s, do: late-requests, target: {name: d-agent2}, may-fail: true}
  - {at: 3s, every: 9s, times: 3, do: set, target: {group: rest, cell: c}, label: hogged}
  - {at: 6s, every: 9s, times: 2, do: set, target: {group: rest, cell: d}, label: hogged}

  - {at: 33s, for: 20s, do: partition, target: {kind: agent, cell: d}, peers: {name: home}}
  - {at: 33s, for: 20s, do: partition, target: {kind: agent, cell: d}, peers: {name: b}}
  - {at: 36s, do: disk-corrupt, target: {group: reboot, cell: d}, label: shut-in}
expect:
  - {figure: failovers, at-most: 0}
  - {figure: labels.starved.wall.max_ms, at-most: 10000}
  - {figure: labels.restarted.stopped.max_ms, at-most: 12000}
  - {figure: labels.hogged.wall.max_ms, at-most: 5000}
  - {figure: labels.shut-in.wall.max_ms, at-most: 12000}
