# A revert with memory that nobody heard of can lose a write (open)

## Found by

The design's own review of its protocol, by a model.

## How it showed

In the simulation, the only follower that acknowledged some writes is reverted just as its primary and its agents die. The failover goes on without those writes.

## Why no fix is possible

Every part that answers is then in exactly the state that it would have if the follower had only paused at the snapshot, and the writes had never been made. In that history the shard must fail over.
Only a counter outside the machine could tell the two apart, and it would have to be raised before every acknowledgement.

## Test

cases/open/memory-revert-loses-write, which is expected to fail.
