about: >
  A cell with a quarter of the primaries is cut off for 43 s, with its clients still writing to them, and
  then returns. No acknowledged write may be missing, and the old primaries must rejoin by themselves.
seed: 1
load:
  clinging: 5%
  reads: 10%
timeline:
  - {at: 5s, for: 43s, do: partition, target: {cell: b}}
length: 58s
expect:
  - {figure: outages.cell-lost.count, at-least: 2}
goals:
  - {name: "cell cut off: slowest shard taking writes, ms", figure: outages.cell-lost.max_ms, at-most: 1500, floor: silence}
