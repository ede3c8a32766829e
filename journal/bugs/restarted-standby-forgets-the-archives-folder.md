# A restarted standby forgot the archive's folder, and split the archive

## Found by

CI.

## How it showed

`TestWALGArchivesIntoNoFolderThatIsNotTheShards` failed in more than one run of ten on crowded cores. The new primary had put the marker in a folder that was not shared, and archived there with no alert.

## Cause

A primary archives to a new folder once a write quorum has heard of it. A follower kept that news in memory until its next upkeep. If it restarted before then, and got no more of the log, it led as if the shard had no folder yet.

## Fix

A follower stores a new folder or repository before it acknowledges the chunk that names it. The mark's progress is still stored later.

## Test

That test now also looks at what the standby knows just after its restart. That failed 1 of 3 runs without the fix, and none of 20 with it.

## Cost

One more write of the ledger when the archive moves. Not measured.
