about: >
  Three regions are 60 ms apart, and the one with the primaries loses power under load. Shards whose quorum spans
  regions fail over by themselves, and lose nothing. An operator promotes the others' far site, which may lose only
  their last writes. The region returns and is fenced, and the shards move back with no loss.
seed: 1
length: {small: 45s, one-machine: 75s}
fleet:
  cells:
    - {name: a, region: east}
    - {name: b, region: east}
    - {name: c, region: east}
    - {name: d, region: west, hosts: 3, agents: 2}
    - {name: e, region: north}
  hosts: 2
  agents: 1
  store-members: 1
  global-store: [a, d, e]
  shards: {small: 8, one-machine: 100}
  standard-group: {name: far, primary-regions: [east], sites: {west: 3}}
  groups:
    - {name: spanning, shards: 4, policy: cross-region, prefer-cells: [a, b, c]}
load:
  reads: 10%
timeline:
  - {at: 0s, do: delay, delay: 30ms, target: {region: east}}
  - {at: 0s, do: delay, delay: 30ms, target: {region: west}, peers: {region: north}}
  - {at: 8s, for: 12s, do: power-loss, target: {kind: cell, region: east}, label: region}
  - {at: 11s, do: command, args: [region, promote, west, --lost, east, --group, far, --yes]}
  - {at: 24s, do: command, args: [region, move-back, --wait, 90s]}
expect:
  - {figure: waivers, at-least: 8}
  - {figure: labels.region.outages.count, at-least: 12}
  - {figure: failovers, at-least: 2, times: waivers}
goals:
  - {name: "region lost, site promoted 3 s later: slowest shard taking writes, ms", figure: labels.region.outages.max_ms, at-most: 13000}
