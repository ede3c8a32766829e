# `exec` waited for a lock with no limit, and stalled the shard

## Found by

An outside check, by a model.

## How it showed

An `ALTER TABLE` waited behind a report of 20 s. Every write to that table queued behind it for 19 s.

## Cause

The script's session had no `lock_timeout`.

## Fix

It waits for a second, and is tried again after a pause of one to four seconds, for ten minutes. A try is repeated only if all of it was rolled back, or if it is maintenance that may be done twice.
`deadlock_timeout` is set below the limit, since autovacuum gives way only to a session that has waited that long. A deadlock is tried again likewise.

A concurrent index build has no limit. Nothing of the application's queues behind it, and a timeout would leave an invalid index.

A second session could instead cancel the script only once somebody queues behind it. But its cancel could hit a later statement, and nothing would bound the wait if `exec` were frozen.

With `--json`, rows after the thousandth were also left out with no sign. They are now counted in `rows_left_out`.

## Test

`TestAScriptThatMeetsALockLetsWritesPassAndRunsOnce` and `TestAQuerySaysHowManyRowsItLeavesOut`.

## Cost

A script that meets a lock after its own `COMMIT` now fails, and needs `--again`. The limit is for each lock, so a script that waits for several holds the first for longer.
