# A MySQL query's temporary files cost a failover

An outside check, by a model, found it. One large `DISTINCT` filled a disk of 700 MB, and three tries cost three failovers. The guard saw a full disk before the server had failed the statement.

The [rule for PostgreSQL](spilling-query-moves-primary.md) now lives in `child.Spills`, and serves both engines. The port gives the client error 1114, as a plain server does. The same three tries cost no failover.

MySQL spills in two ways:

- Temporary tables go into a tablespace of the session's, whose size the server tells. It shrinks only when the session ends. So with under 72 MiB free, the idle session with the largest is ended.
- Sorts, joins and large transactions use files with no name. Their growth is put down to the sessions whose threads wrote meanwhile, by the kernel's counts.

The server is asked only with under 4 GiB free, and only when that has changed by 1 MiB. Files that other threads fill for a statement, as in a parallel build of an index, are put down to nobody.

`TestAStatementThatWouldFillTheDiskWithTemporaryFilesFailsAlone` shows it.
