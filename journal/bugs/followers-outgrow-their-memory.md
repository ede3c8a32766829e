# A simdb primary filled its followers' memory

## Found by

The author of the memory limit, a model, who listed it as a limit.

## How it showed

Both followers' processes were given 150 MiB more than they had, and the primary no bound. It took 300 MB, and followers' processes ended.

## Cause

A primary refused writes only at its own limit, and a follower must apply whatever is committed.

## Fix

Each fetch carries the follower's limit, and the primary keeps within what a write quorum has room for. In the same run it refused at 74 MB, named its followers, and served a `DEL`. No process ended.

A follower that the quorum could do without still outgrew its memory. Heeding its limit would let one machine that is short of memory for a while stop a sound shard's writes.
So a fetch now also carries the follower's capacity, which is the limit that it would have on an idle machine, and the primary keeps within every member's. An observer's is not heeded, since no write should depend on one.

## What failed

A follower was made to stop applying once its data was over a third of its memory and under a fifth was free. That kept the small one's process alive.
But an outside check, by a model, then left both followers that short and deleted nine keys in ten. Neither applied the deletes, and both were killed again and again, in 3 of 5 runs.
Stopping only at entries that add data would not cure that, since a replay meets those before the deletes. The change was undone.

cd3d0a4c had the primary heed an observer's capacity too, unless the data had already outgrown it. That kept a small observer alive. But it counted bare keys and values,
and an outside check stopped all the writes of a shard of short keys by adding an observer (`small-observer-stops-all-writes`). 1b11a26d counted memory instead, and both cases passed.
Both were undone all the same, since an observer that stops writes is worse than one that is killed, and little time was left to check them. `cases/open/small-observer-outgrows-its-memory` is expected to fail.

## Cost

A shard's writes are also refused while all the followers that could form its quorum are on machines that are short of memory. A follower of 0.2 counts as having room.
One member with a lower `--max-memory`, or a smaller machine, now bounds its whole shard.

## Test

`TestAPrimaryKeepsWithinTheMemoryOfItsWriteQuorum`. `TestPrimaryHeedsASpareFollowersCapacityButNotItsPassingShortage` and the case `small-follower-outgrows-its-memory` check the rest.
