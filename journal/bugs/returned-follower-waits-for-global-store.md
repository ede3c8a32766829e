# A primary and a follower that is back wait for the global store (open)

## Found by

An outside check of [the bench](rebooted-follower-keeps-shard-down.md), by a model.

## How it showed

Follower A was cut off for 3 s, and benched. Follower B and the global store were then lost together, and A's link healed. The primary and A took no write
for as long as that lasted, where 0.2 took 0.1 s. Nothing was lost.

## Cause

B holds the primary's word that A no longer counts. Only B, or a new term, can take that back.

## Why it stays

The two bugs can't both be fixed while P5 allows for an old disk. The primary and A can't tell a dead B and store from being cut off from them. Suppose that they go on, and acknowledge a write.
The primary's machine is then lost, and A comes back on an image from before that write. B and A now show exactly what they show when A merely rebooted while it was benched, which
is the case in which the shard must fail over by itself. So that failover would lose the write.

The check proposed that A note its return in its promise file. An image of the whole machine takes that note back too, so it was not built.

Undoing the bench would bring back the worse bug. That one needs two faults, hit 5 and 47 shards in runs of the full fleet, and ends only when the primary's disk returns or an operator accepts data loss.
This one needs three faults, and ends by itself when either B or the global store returns.

## Test

cases/open/returned-follower-waits-for-global-store, which is expected to fail.
