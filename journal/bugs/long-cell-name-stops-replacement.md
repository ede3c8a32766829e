# Nothing could be replaced in a cell with a long name

## Found by

An outside check of the core, by a model.

## How it showed

With a cell name of 53 characters or more, hosts refused each replacement. Also, `remove` emptied a host that was named like the shard that was meant.

## Cause

A replica's name held the whole of its cell's, and may have only 63 characters. `remove` looked for a host first.

## Fix

A long cell name is shortened, with a checksum (config/names.go). `remove` refuses a name that is both, until `--host` or `--shard` says which.

## Cost

None.

## Test

`TestAReplicaOfAnyCellHasAName` in internal/config, and `TestRemoveAsksWhichIsMeantOfAHostAndAShardOfOneName` in cmd/cellmend.
