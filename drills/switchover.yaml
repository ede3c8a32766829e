about: >
  Planned switchovers under load. The pause is the longest time between two acknowledgements
  to a client that writes without a break.
seed: 1
timeline:
  - {at: 1s, until: {small: 16s, one-machine: 52s}, per-second: {small: 3, one-machine: 21, full: 24}, do: switchover, target: {kind: shard}}
expect:
  - {name: no write fails, figure: writes.failed, at-most: 0}
  - {figure: outages.switchover.count, at-least: 30}
goals:
  - {name: "planned switchover: write pause p99 ms", figure: outages.switchover.p99_ms, at-most: {small: 50, full: 100}, floor: switchover}
  - {name: "planned switchover: writes failed", figure: writes.failed, at-most: 0}
