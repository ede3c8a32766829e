# A PostgreSQL standby misses P1 for a wrong setting, or on a slow disk (open)

## Found by

The project's drills, and an outside check by a model.

## How it showed

A standby whose `shared_preload_libraries` named a missing library took no readers for 30 s after a restart. With syncs of 50 ms, a killed standby took readers after 65 s. Its replica does not need the server to acknowledge.

## Cause

Nothing undoes an operator's setting, and a copy [keeps it](alter-system-undone-by-a-copy.md). After a crash, a server syncs each of its files in turn.

## Fix

None has been tried. Starting without the setting could drop an audit's library unasked. `recovery_init_sync_method=syncfs` waits for every other writer on the volume, so it is left to an operator.

## Test

cases/open/bad-setting-keeps-standby-down and cases/open/slow-disk-delays-restart, which are expected to fail.
