about: >
  Primaries are killed, frozen, cut off and left with a stalled disk, and then a whole cell loses power.
  Each outage runs from the fault to the first write sent after it that is acknowledged.
seed: 1
load:
  clinging: 1%
timeline:
  - {at: 1s, until: 21s, per-second: {small: 2, one-machine: 54, full: 60}, do: kill, target: {role: primary}, label: killed}
  - {at: 23s, until: 29s, per-second: &rate {small: 1, one-machine: 10, full: 40}, do: freeze, for: 4s, target: {role: primary}, label: frozen}
  - {at: 33s, until: 39s, per-second: *rate, do: disk-stall, for: 4s, target: {role: primary}, label: disk-stalled}
  - {at: 44s, do: partition, for: 5s, target: {role: primary, count: {small: 4, one-machine: 60, full: 240}}, label: cut-off}
  - {at: 55s, do: power-loss, for: 8s, target: {kind: cell, cell: d}, label: cell-lost}
expect:
  - {figure: outages.primary-killed.count, at-least: 20}
  - {figure: failovers, at-least: 30}
goals:
  - {name: "primary killed: write outage p99 ms", figure: labels.killed.outages.p99_ms, at-most: {small: 300, full: 500}, floor: failover}
  - {name: "primary frozen: write outage p99 ms", figure: labels.frozen.outages.p99_ms, at-most: 1250, floor: silence}
  - {name: "primary's disk stalled: write outage p99 ms", figure: labels.disk-stalled.outages.p99_ms, at-most: 1250, floor: silence}
  - {name: "primary cut off: write outage p99 ms", figure: labels.cut-off.outages.p99_ms, at-most: 1250, floor: silence}
  - {name: "cell lost to a power cut: slowest shard ms", figure: labels.cell-lost.outages.max_ms, at-most: 5000, floor: silence}
