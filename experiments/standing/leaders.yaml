about: >
  Wrong settings keep coming in three cells. Each member of one cell's store is frozen in turn, and each of another's is killed.
seed: 1
length: 50s
timeline:
  - {at: 1s, until: end-1s, do: freeze, target: {kind: global-store}}
  - {at: 2s, until: 47s, per-second: 25, do: set, target: {role: follower, cell: b}, label: calm}
  - {at: 2s, until: 47s, per-second: 25, do: set, target: {role: follower, cell: d}, label: frozen}
  - {at: 2s, until: 47s, per-second: 25, do: set, target: {role: follower, cell: a}, label: killed}
  - {at: 3s, every: 12s, times: 4, for: 2500ms, do: freeze, target: {name: d-store1}}
  - {at: 3s, every: 12s, times: 4, for: 2500ms, do: kill, target: {name: a-store1}}
  - {at: 7s, every: 12s, times: 4, for: 2500ms, do: freeze, target: {name: d-store2}}
  - {at: 7s, every: 12s, times: 4, for: 2500ms, do: kill, target: {name: a-store2}}
  - {at: 11s, every: 12s, times: 3, for: 2500ms, do: freeze, target: {name: d-store3}}
  - {at: 11s, every: 12s, times: 3, for: 2500ms, do: kill, target: {name: a-store3}}
goals:
  - {name: "calm p50", figure: labels.calm.wall.p50_ms, at-most: 400}
  - {name: "calm p99", figure: labels.calm.wall.p99_ms, at-most: 400}
  - {name: "frozen p99", figure: labels.frozen.wall.p99_ms, at-most: 400}
  - {name: "frozen max", figure: labels.frozen.wall.max_ms, at-most: 400}
  - {name: "killed p99", figure: labels.killed.wall.p99_ms, at-most: 400}
  - {name: "killed max", figure: labels.killed.wall.max_ms, at-most: 400}
