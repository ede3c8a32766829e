# An archive_command that uploads ahead passed the hold on the archiver

## Found by

An outside check of backups and adoption, by a model.

## How it showed

pgBackRest with `archive-async` uploaded a segment that had no write quorum. After a failover, a restore had a row that the shard lacked.

## Cause

The guard cleared the file that the command was run for, and the server marked later ones as ready with no quorum.

## Fix

The server no longer makes `.ready` files. Its filter stops each `openat` with the flags of `fopen(…, "w")`, and the guard reads the path. For a `.ready` file the call gets the null device at once, since the caller may hold
the lock on the WAL. The guard makes the file when the WAL has a write quorum, in the server's order, and wakes the archiver. PostgreSQL allows for that: it recycles no segment that has no status, and a backup waits for one.
`release` queues a primary's own files that had no quorum yet.

Holding the command until every ready file has a quorum would not do, since more become ready while it runs. Holding every open for reading would put each login through the guard, and miss an uploader that runs as a service.

## Cost

Each such open takes a round trip to the guard: about one for each segment, and one for each `COPY TO` a file. Where the guard may not read the server's memory, only the command's own file is held back, as before.

## Test

`TestACommandThatUploadsAheadGetsNoSegmentUntilItHasAQuorum`. Three tests of the hold on the command now put their file in the queue themselves, since the server no longer does.
