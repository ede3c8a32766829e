about: >
  One group replaces a primary that stands still for 200 ms, and another waits 4 s. Pauses under each group's
  wait must depose nobody. Longer ones, and cuts, must.
seed: 1
fleet:
  groups:
    - {name: quick, shards: 6, cohort: 3, failover-after: 200ms}
    - {name: patient, shards: 2, cohort: 3, failover-after: 4s}
timeline:
  - {at: 2s, every: 1s, times: 3, for: 100ms, do: freeze, target: {group: quick, role: primary}}
  - {at: 2s, for: 3s, do: freeze, target: {group: patient, role: primary}}
  - {at: 8s, for: 800ms, do: freeze, target: {group: quick, role: primary, count: 3}, label: frozen}
  - {at: 8s, for: 7s, do: freeze, target: {group: patient, role: primary}, label: patient}
  - {at: 25s, for: 800ms, do: partition, target: {group: quick, role: primary, count: 3}, label: cut-off}
length: 32s
expect:
  - {figure: failovers, at-least: 8, at-most: 8}
  - {figure: labels.patient.outages.p50_ms, at-least: 3900}
goals:
  - {name: "primary frozen, failover-after 200ms: write outage ms", figure: labels.frozen.outages.max_ms, at-most: 350, floor: short-silence}
  - {name: "primary cut off, failover-after 200ms: write outage ms", figure: labels.cut-off.outages.max_ms, at-most: 350, floor: short-silence}
