# A standby with a short file was promoted while its catalog was locked

## Found by

A lead from an outside check of PostgreSQL's data, by a model, and then a test.

## How it showed

A standby's table was emptied while it replayed a lock on `pg_index`. It was promoted, with no rows in that table.

## Cause

A short file counts as lost only once the catalog says that a table has it. A promotion went ahead when the catalog could not be asked.

## Fix

A promotion, a rewind and a base backup are refused while a file holds less than the log says, and no catalog has excused that. A whole copy was already.

## Test

`TestStandbyWithAShortFileIsNotPromotedWhileItsCatalogIsLocked`.
