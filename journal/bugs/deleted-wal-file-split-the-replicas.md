# A deleted WAL file left replicas with different rows

An outside check, by a model, found this in `590aa022`. `8501e6a8` has its failover path too.

The file that a primary's server was writing in `pg_wal` was deleted. The guard's stream failed for good, while a job with `synchronous_commit = off` went on, and its pages left the buffers.
After a failover, or a restart in the term, that replica showed 200 new rows and the others 200 old ones. All were called healthy.

When a primary's server stops, the log takes what it has written, and the first place with no sound record was taken for the end. The log then ended before what the pages reflect, so nothing was cut or rewound.
The end of a term, a restart, a guard's start and `release` all did so. So did a rewind, if `pg_wal` had lost a tail that the log still had: `pg_rewind` then left that tail's pages as they were.

Now the files count as damaged if the WAL is known to have gone further. Otherwise those that may have later pages are read before any server starts on them, and `release` does the same. A rewind that leaves such a page fails, and a copy follows.
A restart also gives back the header of a segment that has lost it, so a deleted file whose records the log has costs nothing. [The design](../holes-in-the-wal.md) has the options, the cost and what is left.

`TestAHoleInPgWALIsNotTakenForItsEnd` forces the three paths, and `TestAHoleInPgWALThatHarmsNoTableCostsNoData` shows that sound data is kept. `cases/fixed/deleted-wal-file-splits-the-replicas` is the first case.
