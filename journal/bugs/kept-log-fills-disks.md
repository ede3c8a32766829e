# The log that is kept for late followers filled every disk

## Found by

An outside check of version 0.3, by a model.

## How it showed

On volumes of 1 GiB, with `max_wal_size` at 256 MB, all three disks filled at the 28th of 75 rewrites of a small table, and the shard stayed down. A plain server took all 75.

## Cause

Each replica kept 1 GiB of log that nobody needed, whatever was free.

## Fix

A replica keeps at most a quarter of what is free beyond 256 MiB. All 75 rewrites are now taken, with 199 MiB or more free at the end.

A fixed reserve was rejected, since many replicas on one disk would together use all but that reserve. A share of the disk's size was too, since it does not give way as data grows.
With a share of the free space, n replicas leave at least 4/(n+4) of the room free, and need not know of each other.

## Cost

About 15 lines were added and 6 removed. On a disk with under 4.25 GiB free, a follower that was away needs a whole copy sooner.

## Test

`TestKeptLogGivesWayAsTheDiskFills`.
