# The feed emptied a table that the server had already replayed

## Found by

A tester, a model. The [fix for stray files](old-primary-keeps-leftover-rows.md) caused it, and no release had it.

## How it showed

A follower's disk lost the end of the guard's log, which made a table, and kept `pg_wal`. The replica then counted 0 of that table's 100 rows.

## Cause

The fix took each creation beyond the log's end at the start for one that the server had never seen. But the server had replayed it from its own WAL.

## Fix

The feed empties nothing for a record that is in the server's `pg_wal`, or before the place from which it asks to be fed. Giving the data up would also do, but would cost a sound copy.

## Cost

A look at `pg_wal`, only when a file is in the way. Not measured.

## Test

`TestATableThatTheServerHasAlreadyReplayedIsNotEmptied`.
