# A standby that was promoted by hand spoiled the archive

## Found by

An outside check of PostgreSQL's faults, by a model.

## How it showed

After `pg_promote()` on a standby, the archive had the next timeline's history file. No later base backup could be restored, and the next term could archive nothing.

## Cause

The server's archiver starts at once, and the guard stopped it only after a probe. For the same reason, a deposed primary archived writes that had no quorum.

## Fix

The server's seccomp filter now also stops the archiver as it makes the process for `archive_command`. The guard reads the file's name from its title, and lets it go on only once the log has that file with a write quorum.

Wrapping the command would have changed what `SHOW archive_command` gives, and hidden `ALTER SYSTEM`. Filtering `execve` would have stopped the postmaster's own start, while Go can't answer.

## Cost

A file waits for its quorum, which for a segment that ends within an open transaction's record can take until the next flush. `archive_library` makes no process, so it is not held.

## Test

`TestAStandbyThatIsPromotedByHandArchivesNothing`.
