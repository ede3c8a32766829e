about: >
  An agent is killed, and another is frozen, each while it holds the locks of repairs that it has begun.
  Then a cell's agents all stop, and the faults injected there must stay until they return.
seed: 1
timeline:
  # A mend is sent only under a lock, and a hold that catches none fails the drill.
  - {at: 1s, for: 12s, do: hold-requests, request: mend, target: {name: a-agent1}}
  - {at: 2s, do: set, target: {role: follower, cell: a}, label: killed}
  - {at: 2150ms, for: 11s, do: kill, target: {name: a-agent1}}

  - {at: 15s, for: 13s, do: hold-requests, request: mend, target: {name: b-agent1}}
  - {at: 16s, do: set, target: {role: follower, cell: b}, label: frozen}
  - {at: 16150ms, for: 11s, do: freeze, target: {name: b-agent1}}

  - {at: 30s, for: 6s, do: kill, target: {kind: agent, cell: c}}
  - {at: 31s, do: set, target: {role: follower, cell: c}, label: no-agents}
expect:
  - {figure: failovers, at-most: 0}
  - {name: "the frozen agent's mends arrive at last, and have been overtaken", figure: refusals.stale-token, at-least: 1}
  - {name: the faults stay while there is no agent, figure: labels.no-agents.stopped.wall.p50_ms, at-least: 4500}
goals:
  - {name: "agent killed with locks held: slowest repair ms", figure: labels.killed.repairs.max_ms, at-most: 500, floor: setting}
  - {name: "agent frozen with locks held: slowest repair ms", figure: labels.frozen.repairs.max_ms, at-most: 500, floor: setting}
