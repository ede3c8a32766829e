# A shard was called serving long after its primary was last heard

## Found by

[An outside check](../outside-checks-0.4-last.md), by a model, saw that for 5.7 s after a region was lost, on cores that were 97% busy.
[An earlier fix](serving-while-no-client-writes.md) had left the same open for an idle primary that is cut off.

## Cause

By reading: a replica's answer counted for 4 s, but the contact behind that answer could be of any age. A shortage of processors stretches a heartbeat to 10 s, and each pause starts a suspicion again.
A primary also dated its contact from when it let a held heartbeat go, though nothing had come from the follower then.

## Fix

Each replica says how long ago it last heard from its primary, or from a write quorum. That age and the age of its answer together must be within 4 s, or it is no witness.
A shard with no witness is unknown, and `/primary` gives 503 with `it still leads`. No repair goes by this.

## Cost

An idle shard whose replicas are all gravely short of processors can be unknown between two heartbeats, where it was degraded. A replica of an older build gives no age, and is believed as before.

## What failed

I could not repeat the 5.7 s with real processes. I froze the primary's cell while the followers were paused again and again, and while the replicas shared a core with 60 busy loops.
The build without the fix called the shard down within 2.4 s each time. So that this was that run's cause is an inference.

## Test

`TestEachReplicaSaysHowOldItsLastContactIs` in internal/guard. `TestThePrimaryCheckNeedsRecentWordOfAWriteQuorum` and three rows of `TestShardHealth` in internal/console.
