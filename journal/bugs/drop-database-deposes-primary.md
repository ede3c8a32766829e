# Sound data was called damaged

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

With no fault, `DROP DATABASE` got a primary deposed, and a table that was truncated 20 times a second got a standby's data replaced again and again.

## Cause

The census read the catalog first and the disk afterwards, so it missed what had been dropped in between. It believed any two findings in a row, even of different files.

## Fix

The disk now comes first, and the catalog is asked afterwards, in a new statement. The server removes a file only once that would no longer name it.
A missing directory counts only if its database is still listed, and two looks in a row find the same. Nothing is judged until a server has replayed all that its files may reflect.

## Cost

One more query in each whole search.

## Test

`TestTableThatIsTruncatedDuringALookIsNoLoss`, `TestDatabaseThatIsDroppedDuringALookIsNoLoss` and `TestFilesThatTheServerShortensOrDropsAreNoLossAcrossCrashes` in internal/postgres.

## Wrong guesses

Asking whether the file is still missing would clear a real loss, since replay makes it anew.
