# A restart spoiled a database that was cloned by FILE_COPY

## Found by

An outside check of the engine against PostgreSQL's source, by a model.

## How it showed

A database was cloned with `STRATEGY FILE_COPY`, and its template emptied. After a `roll`, one standby's clone was empty too, and that standby could lead.

## Cause

Replay of such a clone copies the template as it is on disk. A standby that restarts from a restartpoint before the clone has the template's later changes there already.
So has data from a rewind, a base backup or a whole copy whose replay begins before the clone.

## Fix

The feed follows clones and the records that change their templates. Before the first such record it has the standby make a restartpoint. If the standby is being promoted, or
takes no session, the feed goes on without one. So each start also looks for a clone and a later change between the checkpoint and what the server has been fed, and gives the data up
if it finds them. A rewind or copy that spans both is refused, and taken again.

## Cost

A standby reads its log twice as it feeds it, and once more from its restartpoint at each start. A change to a template holds its replay for one restartpoint.
A copy can't finish while templates are cloned and then changed more often than a copy takes. `WAL_LOG`, the default strategy, meets none of the holds.

## Test

`TestRestartSpoilsNoClonedDatabase`, `TestRewindSpoilsNoClonedDatabase`, `TestCopyThatWouldSpoilACloneIsRefused` and `TestDataThatWouldSpoilACloneIsReplacedByACopy`.
