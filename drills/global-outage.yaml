about: >
  Followers get wrong settings while the global store is up, and then while it is down in each way:
  killed, silent, slow, read-only, and with every agent started during the outage.
seed: 1
length: 73s
timeline:
  - {do: set, target: {role: follower}, per-second: &rate {small: 20, one-machine: 130, full: 150}, at: 1s, until: 9s, label: store-up}

  - {at: 10s, do: kill, target: {kind: global-store}, for: 10s}
  - {do: set, target: {role: follower}, per-second: *rate, at: 11s, until: 19s, label: killed}

  - {at: 23s, do: freeze, target: {kind: global-store}, for: 10s}
  - {do: set, target: {role: follower}, per-second: *rate, at: 24s, until: 32s, label: silent}

  - {at: 35s, do: store-slow, target: {kind: global-store}, delay: 2s, for: 10s}
  - {do: set, target: {role: follower}, per-second: *rate, at: 36s, until: 44s, label: slow}

  - {at: 48s, do: store-read-only, target: {kind: global-store}, for: 10s}
  - {do: set, target: {role: follower}, per-second: *rate, at: 49s, until: 57s, label: read-only}

  - {at: 59s, do: kill, target: {kind: global-store}, for: 14s}
  - {at: 59500ms, do: kill, target: {kind: agent}, for: 500ms}
  - {do: set, target: {role: follower}, per-second: *rate, at: 64s, until: 72s, label: new-agents}
expect:
  - {figure: failovers, at-most: 0}
  - {figure: labels.killed.repairs.count, at-least: 100}
  - {figure: labels.silent.repairs.count, at-least: 100}
  - {figure: labels.slow.repairs.count, at-least: 100}
  - {figure: labels.read-only.repairs.count, at-least: 100}
  - {figure: labels.new-agents.repairs.count, at-least: 100}
goals:
  - {name: "wrong setting, store up: p99 ms", figure: labels.store-up.repairs.p99_ms, at-most: &limit {small: 100, full: 250}, floor: setting}
  - {name: "wrong setting, store killed: p99 ms", figure: labels.killed.repairs.p99_ms, at-most: *limit, floor: setting}
  - {name: "wrong setting, store silent: p99 ms", figure: labels.silent.repairs.p99_ms, at-most: *limit, floor: setting}
  - {name: "wrong setting, store slow: p99 ms", figure: labels.slow.repairs.p99_ms, at-most: *limit, floor: setting}
  - {name: "wrong setting, store read-only: p99 ms", figure: labels.read-only.repairs.p99_ms, at-most: *limit, floor: setting}
  - {name: "wrong setting, agents started in the outage: p99 ms", figure: labels.new-agents.repairs.p99_ms, at-most: *limit, floor: setting}
  - {name: "wrong setting, store killed: within 10% of store up", figure: labels.killed.repairs.p99_ms, at-most: 1.1, times: labels.store-up.repairs.p99_ms}
  - {name: "wrong setting, store silent: within 10% of store up", figure: labels.silent.repairs.p99_ms, at-most: 1.1, times: labels.store-up.repairs.p99_ms}
  - {name: "wrong setting, store slow: within 10% of store up", figure: labels.slow.repairs.p99_ms, at-most: 1.1, times: labels.store-up.repairs.p99_ms}
  - {name: "wrong setting, store read-only: within 10% of store up", figure: labels.read-only.repairs.p99_ms, at-most: 1.1, times: labels.store-up.repairs.p99_ms}
  - {name: "wrong setting, agents started in the outage: within 10% of store up", figure: labels.new-agents.repairs.p99_ms, at-most: 1.1, times: labels.store-up.repairs.p99_ms}
  - {name: "load: acknowledged writes a second", figure: writes.per_second, at-least: {one-machine: 5000, full: 400000, ten-times: 0}}
