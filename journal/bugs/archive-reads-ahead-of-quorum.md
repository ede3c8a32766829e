# An archive_command that uploads ahead passes the hold on the archiver (open)

## Found by

An outside check of backups and adoption, by a model.

## How it showed

pgBackRest with `archive-async` uploaded a segment that had no write quorum. After a failover, a restore had a row that the shard lacked.

## Cause

The guard clears the file that the command is run for, and the server marks later ones as ready with no quorum.

## Fix

None has been tried. Holding the command until every ready file has a quorum would not do, since more become ready while it runs.
The filter that [holds a library back](archive-library-takes-unconfirmed-wal.md) could hold any command's open of a WAL file. But every open of every archiving server would then pass the guard,
and a command that outlives its server would need to keep its clearance.

## Test

cases/open/archive-reads-ahead-of-quorum, which is expected to fail.
