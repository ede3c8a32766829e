about: >
  Write outages when more than the primary fails. Primaries are killed while an agent is frozen, and while each member of
  the global store is. A machine goes silent, and each cell with a member of that store is cut off in turn.
seed: 1
timeline:
  - {at: 1s, for: 6s, do: freeze, target: {name: b-agent2}}
  - {at: 1s, until: 6s, per-second: &rate {small: 1, one-machine: 10}, do: kill, target: {role: primary}, label: agent-frozen}
  - {at: 9s, for: 3s, do: freeze, target: {name: global-1}}
  - {at: 14s, for: 3s, do: freeze, target: {name: global-2}}
  - {at: 19s, for: 3s, do: freeze, target: {name: global-3}}
  - {at: 9s, until: 22s, per-second: *rate, do: kill, target: {role: primary}, label: leader-frozen}
  - {at: 26s, for: 4s, do: freeze, target: {kind: machine, cell: d, share: 50%}, label: machine}
  - {at: 36s, for: 5s, do: partition, target: {name: a}, label: cell}
  - {at: 50s, for: 5s, do: partition, target: {name: b}, label: cell}
  - {at: 64s, for: 5s, do: partition, target: {name: c}, label: cell}
goals:
  - {name: "primary killed, an agent frozen: write outage p99 ms", figure: labels.agent-frozen.outages.p99_ms, at-most: 300, floor: failover}
  - {name: "primary killed, the global store's leader frozen: write outage p99 ms", figure: labels.leader-frozen.outages.p99_ms, at-most: 1000, floor: failover}
  - {name: "primary's machine silent: slowest shard ms", figure: labels.machine.outages.max_ms, at-most: 1250, floor: silence}
  - {name: "any cell cut off: slowest shard ms", figure: labels.cell.outages.max_ms, at-most: 1500, floor: silence}
