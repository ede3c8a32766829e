about: >
  Primaries are made read-only, with the global store up and then silent. Each is put right in place, with no term change.
seed: 1
timeline:
  - {at: 1s, until: 6s, per-second: &rate {small: 4, one-machine: 70}, do: set, setting: read-only, value: "yes", target: {role: primary}, label: store-up}
  - {at: 7s, for: 18s, do: freeze, target: {kind: global-store}}
  - {at: 8s, until: 23s, per-second: *rate, do: set, setting: read-only, value: "yes", target: {role: primary}, label: silent}
expect:
  - {figure: labels.silent.repairs.count, at-least: 40}
  - {name: none waits for the global store, figure: labels.silent.wall.max_ms, at-most: 5000}
goals:
  - {name: "primary's wrong setting, store silent: repair p99 ms", figure: labels.silent.wall.p99_ms, at-most: 100, floor: setting}
  - {name: "primary's wrong setting: term changes", figure: needless_failovers, at-most: 0}
