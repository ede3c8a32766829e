# Two clones at once got past the fix for FILE_COPY

## Found by

An outside check of [that fix](roll-spoils-cloned-database.md), by a model.

## How it showed

A `FILE_COPY` clone overlapped a plain clone of the same template. After a change to the template and a `roll`, a standby's first clone had 0 of 1,000 rows, and was shown as healthy.

## Cause

The guard forgot a clone whose template was touched before its checkpoint, on the wrong guess that the template's lock rules that out unless the clone has failed.
The lock is shared. The other clone reads the template's `pg_class` and sets hint bits there, which are logged.

## Fix

No clone is forgotten until a restartpoint has passed it.

## Cost

A clone that failed halfway can cost a standby one needless restartpoint.

## Test

`TestACloneOutlastsAHintThatAnotherCloneSetsInItsTemplate` in internal/postgres/wal.
