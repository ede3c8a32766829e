# A replica whose log had lost its files, or took nothing, was called healthy

An outside check, by a model, deleted the newest file of a running primary's log. No commit returned, and there was no failover in 181 s. A deleted file in `pg_wal` could do the same. `8501e6a8` has it too.
It was already known that a follower whose log was deleted, shortened or zeroed stayed healthy, and could lead.

The watch on a primary's commits ran only while a stream from the server was open, and began again with each. So streams that opened and failed at once were never held against it. And nothing looked at a log's files unless it needed a record.

The watch now goes by the furthest that any stream has got. A primary whose server has WAL that the log has not taken for 2.5 s is unusable, whatever the cause.
The upkeep of each log also reads the headers of its last page, of its last segment, and of one earlier segment that a recovery would need. If one is gone, the disk counts as damaged, as it already did on MySQL and simdb.

That costs three small reads every 0.5 s, or every 2 s while the log stands still, during which the log makes no sync. Harm between those headers is still found only when something reads it.

`TestAPrimaryWhoseLogTakesNothingIsUnusable` and `TestALogThatLosesItsFilesIsDamage` show both. `cases/fixed/primary-that-cannot-log-is-not-replaced` is the first case.
