# A standby with a short, stale or invalid file passed for sound

## Found by

Outside checks of PostgreSQL, by models, some of them after public reports against other systems.

## How it showed

A standby led with few or none of a table's rows, after its file was removed or emptied while it was stopped, after it restarted on a copy of itself made while it ran,
and after `pg_xact/0000` was deleted. A primary that failed on a bad page was shown as healthy.

## Cause

The census asked only whether each table's file existed, and only after replay had begun. A disk that was behind its witness was cured by catching its log up.

## Fix

postgres/extents.go keeps the least that each file must hold, and checks that before the server starts. postgres/scrub.go reads every page. A guard that finds its disk behind
its witness marks the files as damaged. ../postgres-health.md has the design.

## Cost

The guard reads all WAL a second time, stats each file about once a second, and reads the whole database after each start and once a day. A disk that is restored from an image takes a whole copy.

## Test

extents_test.go in internal/postgres, and `TestReplicaWithFilesIsReseededIfItsDiskWentBackward` in internal/lab/sim.
