# `drain` and `roll` did not check the stores' quorums

## Found by

The project's own docs, which admitted it.

## How it showed

With one member of a store down, a second member's machine could be drained, or rebooted by `roll --exec`.

## Cause

A drain's check looked only at shards.

## Fix

A drain is refused if a store needs the place because its other members are down or drained. A store that can never do without the place is no reason, or a cell could not be drained. A `roll` with no `--exec`, and `remove`, switch no machine off, and skip this.

## Cost

A drain takes one more report, and up to 3 s if a member is silent. `roll --exec --hosts 2` takes one host at a time where two share a store. An external etcd's members are not known.

## Test

`TestADrainThatWouldCostAStoreItsQuorumIsRefused` in internal/console.
