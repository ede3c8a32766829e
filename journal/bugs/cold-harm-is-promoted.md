# A standby with a zeroed page, or a short file in a closed database, was promoted

## Found by

An outside check of version 0.3, by a model.

## How it showed

One standby's file was harmed while it was down. It was shown as healthy, and after a switchover the table had 9,774 or 226 of its 10,000 rows.

## Cause

A page of zeros is valid to PostgreSQL, as one that has yet to be used. A short file was a loss only once its catalog had named it, and a closed database has no catalog that can be asked.

## Fix

A page of zeros is a loss if the visibility map lists it, since only a page in use is vacuumed. The log excuses one in a file that has been cut short since the last checkpoint.
In a closed database, whatever the log does not account for is a loss.

A page that has changed since its last vacuum can still be zeroed unseen. Taking every page that the log has named for one in use was rejected: a clone of a database logs its unused pages too,
and a false verdict would be the same on every replica. What can't be found is now among the assumptions in docs/promises.md.

## Cost

About 60 lines were added and 10 removed.

## Test

`TestHarmThatTheServerWouldTakeForValidIsFoundInColdData`.
