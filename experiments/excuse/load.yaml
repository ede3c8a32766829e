about: Steady load, under which some followers freeze for a moment. It shows what waiting for every follower costs.
seed: 1
length: 16s
fleet: {shards: 24}
load: {rate: 2700}
timeline:
  - {at: 3s, for: 6s, do: measure, label: calm}
  - {at: 10s, until: 14s, per-second: 3, for: 500ms, do: freeze, target: {role: follower}}
