# A standby with another C library or ICU could lead

## Found by

A lead from an outside check of PostgreSQL, by a model.

## How it showed

Only an alert named such a standby. It was promoted like any other, and served readers, on indexes that its library may search wrongly.

## Cause

Nothing compared its libraries with those that had built the indexes.

## Fix

A primary keeps its libraries' versions in a note in the catalog. A standby that differs asks each database whether it uses that library, and if one does it reports `misordered`, and takes no clients.
No plan makes it primary but a waiver's. A promotion checks again once it has replayed everything, since a replica that has just started may not know yet. The word `collation` in `cellmend.expendable` is the way on.

The first version skipped a database that is closed to connections, so such a standby could lead with its indexes. Nobody can look inside one, and its default locale says nothing of its columns,
so it now counts as using both libraries. That added 80 lines and removed 8, with its test and another's case.

Two simpler ways lost. Comparing with `datcollversion` would keep down a shard whose machines were all upgraded long ago. Calling the files damaged would reseed the standby for ever.

## Cost

A shard whose standbys all differ stays down when its primary's machine is lost, until an operator gives a waiver. A new version counts even if its order is the same.
Nothing is compared while the last primary ran 0.2, or if the catalog of `postgres` has no collation of that library to ask about. Each replica makes one more query a second.

## Test

`TestStandbyWithAnotherICUTakesNoClientsUntilThatIsAccepted`, `TestStandbyWithAnotherICULeadsOnlyUnderAWaiver`, `TestAClosedDatabaseKeepsAStandbyWithAnotherICUFromLeading` and `TestAMemberThatSortsOtherwiseLeadsOnlyUnderAWaiver`. They replace the function that gives ICU's version. No second library was tried.
