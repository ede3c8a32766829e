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

That left indexes, and pages that had changed since their last vacuum. So each file's extent now also lists the pages that are in use, as at most 1,024 runs.
Taking every page that the log has named for one in use was at first rejected: a clone of a database logs its unused pages too, and a false verdict would be the same on every replica.
But only a bare page image can be all zeros, and not even that if it leaves out its free space. Every other record leaves its pages in use, until a logged cut.
Pages that came in a copy are learned as they are read, if a checkpoint has passed their last change. Comparing zero pages between members was not built: it needs a new call, and a second member that is up.

A disk that lies between two readings of a page can't be caught from outside the server, and an older version of one page would need a stored position for every page, or 1 GB for each TB.
That position [was added later](postgres-old-page-is-promoted.md).

## Cost

About 60 lines were added and 10 removed, and then 150 and 15 for the pages in use.

## Test

`TestHarmThatTheServerWouldTakeForValidIsFoundInColdData`, `TestAZeroedPageIsFoundThoughItWasNeverVacuumed` and `TestPagesThatWereNeverUsedAreNoLoss`.
