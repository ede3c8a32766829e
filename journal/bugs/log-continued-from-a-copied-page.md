# An old primary's log was continued with records from an earlier page

## Found by

A model that had not written the code, in `cases/slow/power-cuts postgres` on PostgreSQL 18 with `cellmend.commit_wait: guard`.

## How it showed

After the 31st cut the shard stayed down. One server logged `record with incorrect prev-link` for ever. A second, which had fetched the same records,
was promoted at the wrong place and gave up its data, and the third could get no copy. An earlier run had stayed unhealthy after its seventh cut, but its logs were not kept.

## Cause

PostgreSQL means to fill the rest of a timeline's first segment with zeros. `XLogFileCopy` compares a negative number with an unsigned one,
so it fills it with copies of the page in which the timeline began. Until the server writes over such a copy, it holds sound records.

A primary's log can end in a page that its server has yet to write. When the term ended, the log took whatever followed in `pg_wal`, and checked
a record's link to the one before only if that pointed a whole segment back. A copy's records point back by less. So if one began at the very address at which the log ended,
the log took the rest of that page, and as the longest log it was then copied to the others.

With commits that wait in the guard, any kill of a primary could do this during the first 16 MB of its term. By default it took a power cut between a commit's early read and the server's sync.
The early read and `release` made the same mistake.

## Fix

All three check each record's link to the one before it.

## Test

`TestGatedLogIsNotContinuedFromACopyOfAnEarlierPage`, which needs only a kill, `TestRefillTellsARecycledRecordFromOneThatFollowsALongRecord` and `TestTailGivesNoRecordFromACopyOfAnEarlierPage`.
