# `exec`'s lock timeout changed what three kinds of script did

## Found by

A tester, a model, before any release had the timeout.

## How it showed

Each script ran behind a reader of 5 s.

- An `ALTER TABLE` in a `DO` block with `EXCEPTION WHEN OTHERS THEN NULL` was recorded as done, and had added no column.
- A `DO` block that committed an insert ran three times with `--no-transaction`. It began with a comment, and had `ANALYZE` after a later one.
- `DETACH PARTITION CONCURRENTLY` failed, and left the partition pending.

## Cause

PL/pgSQL can catch a lock timeout like any other error. The pattern for maintenance took everything between the first comment and the last for one comment.
Only an index's statements were known to commit before they wait.

## Fix

A script has no limit if it detaches concurrently, has a handler that may catch the timeout, or calls a function that has one. Maintenance must be the first word after
plain comments. `REINDEX CONCURRENTLY` is not repeated after a deadlock, since that would leave an invalid index with no word.

## Test

`TestALockTimeoutNeverChangesWhatAScriptDoes` and `TestOnlyMaintenanceIsHarmlessTwice`.

## Cost

Such a script can hold up the application while it waits. A handler in a trigger, or in a function that another function calls, is not seen.
A cancel from a second session would cover those too, since `OTHERS` does not catch it.

## A handler that the script does not name

The first fix looked for handlers in the script and in the functions that it names, so it missed a trigger's. The tester reasoned that, and the row "a trigger's handler" of the same test then showed it.
`exec` no longer sets `lock_timeout`. A second session watches `pg_locks` and cancels the wait, and `WHEN OTHERS` does not catch a cancel. So the search for handlers is gone, and such scripts get the limit too.
The second session is opened only for a script that has run for half of the limit. If it can't be opened, the script waits with no limit, as it did in `8501e6a8`.
