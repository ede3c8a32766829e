about: >
  With the global store silent, wrong settings keep coming while agents are killed, frozen and left with every request lost,
  and while each member of a cell's store, and so its leader, is frozen or killed in turn.
seed: 1
length: 62s
timeline:
  - {at: 1s, until: end-1s, do: freeze, target: {kind: global-store}}
  - {at: 3s, for: 7s, do: kill, target: {name: a-agent2}}
  - {at: 3s, until: 9s, per-second: &rate {small: 3, one-machine: 40}, do: set, target: {role: follower, cell: a}, label: agent-killed}
  - {at: 12s, for: 7s, do: freeze, target: {name: b-agent1}}
  - {at: 12s, until: 18s, per-second: *rate, do: set, target: {role: follower, cell: b}, label: agent-frozen}
  - {at: 21s, for: 7s, do: late-requests, target: {name: c-agent1}}
  - {at: 21s, until: 27s, per-second: *rate, do: set, target: {role: follower, cell: c}, label: requests-lost}

  - {at: 32s, for: 5s, do: freeze, target: {name: d-store1}}
  - {at: 41s, for: 5s, do: freeze, target: {name: d-store2}}
  - {at: 50s, for: 5s, do: freeze, target: {name: d-store3}}
  - {at: 32s, until: 55s, per-second: *rate, do: set, target: {role: follower, cell: d}, label: leader-frozen}
  - {at: 32s, for: 4s, do: kill, target: {name: a-store1}}
  - {at: 41s, for: 4s, do: kill, target: {name: a-store2}}
  - {at: 50s, for: 4s, do: kill, target: {name: a-store3}}
  - {at: 32s, until: 55s, per-second: *rate, do: set, target: {role: follower, cell: a}, label: leader-killed}
expect:
  - {figure: failovers, at-most: 0}
goals:
  - {name: "wrong setting, an agent killed: p99 ms", figure: labels.agent-killed.wall.p99_ms, at-most: 300, floor: setting}
  - {name: "wrong setting, an agent frozen: p99 ms", figure: labels.agent-frozen.wall.p99_ms, at-most: 300, floor: setting}
  - {name: "wrong setting, an agent's requests lost: p99 ms", figure: labels.requests-lost.wall.p99_ms, at-most: 500, floor: setting}
  - {name: "wrong setting, the cell store's leader frozen: p99 ms", figure: labels.leader-frozen.wall.p99_ms, at-most: 400, floor: setting}
  - {name: "wrong setting, the cell store's leader killed: p99 ms", figure: labels.leader-killed.wall.p99_ms, at-most: 400, floor: setting}
