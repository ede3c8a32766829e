# A first copy that had lost its slot raised no alert

## Found by

The case `first-copy-stops-for-good`, as a model wrote it.

## How it showed

A table's worker failed once a second for 30 s with "replication slot does not exist". The table got no rows, and the shard was shown as healthy with no fault.

## Cause

The [alert](switchover-stops-first-copy.md) went by `sync_error_count`. The server counts errors in a copy and in applying, but not in the start of the stream between them, which is where this one is. Its test had used another error.

## Fix

A table that still has its replication origin, while its subscription has no table worker that lasts for 2 s, counts as failing too.

## Cost

A table that waits over 10 s for a free worker, after its copy has ended, is reported as well.

## Test

`TestFirstCopyThatHasLostItsSlotIsReported`.
