# A deposed PostgreSQL primary answered with an old value

## Found by

An outside check of the known limits, by a model.

## How it showed

A firewall reset the connections between a primary and the rest of the fleet. The next primary acknowledged an update 0.42 s after the cut, and the old one gave the old value for 0.35 s more.

## Cause

A primary answers reads under a lease, which only a failover for silence outlasted. A refused connection was taken for a death. An operator's failover could come early in the same way.

## Fix

A fenced replica says how much of its promise to the primary is left, and one that has just started assumes the longest. The term change waits for that before it commits, unless the old primary
has answered the fence or its host says that its run is over. So a committed record shows that no earlier lease is alive, and no later term change has to know of one.

The first version asked the host only whether the replica ran. A killed primary is often started again within a millisecond, so its failover waited for nothing. The boot id tells the two runs apart.

A much shorter lease would spare the wait. It was not built, since every read would then cost a round trip between distant cells.

## Cost

With the firewall's resets, the first write came 0.90 s after the cut, in place of 0.42 s. A primary that is killed with its host's process, or whose disk has stalled, waits too, for up to 1.05 s by default.
In three tries each on a busy machine, writes came back 1.05 to 1.14 s after a lab's power loss, which refuses connections, and 0.16 to 0.23 s after a kill of the replica alone. Five frozen primaries' failovers had no such wait.
simdb takes no lease. An agent of 0.2 does not wait.

## Test

`TestAFailoverOutlastsThePrimarysLeaseUnlessItIsKnownToHaveStopped` and `TestAFencedFollowerSaysHowLongItsPrimaryMayStillAnswer`.
