about: >
  The faults of repairers-fail, side by side in four cells, on the fleet of calm.yaml.
seed: 1
length: 20s
fleet: {shards: 120}
load: {rate: 1500}
timeline:
  - {at: 1s, until: end-1s, do: freeze, target: {kind: global-store}}
  - {at: 3s, for: 7s, do: kill, target: {name: c-agent2}}
  - {at: 2500ms, until: 9s, per-second: &rate 40, do: set, target: {role: follower, cell: c}, label: agent-killed}
  - {at: 3s, for: 7s, do: freeze, target: {name: b-agent1}}
  - {at: 2500ms, until: 9s, per-second: *rate, do: set, target: {role: follower, cell: b}, label: agent-frozen}
  - {at: 2s, for: 3s, do: freeze, target: {name: d-store1}}
  - {at: 8s, for: 3s, do: freeze, target: {name: d-store2}}
  - {at: 14s, for: 3s, do: freeze, target: {name: d-store3}}
  - {at: 1500ms, until: 17s, per-second: *rate, do: set, target: {role: follower, cell: d}, label: leader-frozen}
  - {at: 2s, for: 3s, do: kill, target: {name: a-store1}}
  - {at: 8s, for: 3s, do: kill, target: {name: a-store2}}
  - {at: 14s, for: 3s, do: kill, target: {name: a-store3}}
  - {at: 1500ms, until: 17s, per-second: *rate, do: set, target: {role: follower, cell: a}, label: leader-killed}
