# Judging a PostgreSQL server

The guard asked its server one question on one lasting session, and heeded only a timeout. So a server that had lost a database, refused every login or held every commit
looked sound, and one whose catalog was locked behind `pg_dump` was killed as hung. Any three failed starts, even for a typo, replaced the data.

## Blocked is not hung

| Option | Why not, or why |
| --- | --- |
| a second session for the audit | The probe itself reads `pg_authid`, and any login reads several catalogs. |
| `lock_timeout` alone | Kept for statements, at 20 ms. It does not reach a login, which reads the catalogs before it applies its options. |
| trust a server whose commits go on | An idle shard has none, and commits on old sessions say nothing of new ones. |
| **read the process's title** | Kept. A process that waits for a lock ends its title in `waiting`, and reading that needs nothing from the server. |

A login that is given up goes on waiting, and holds a connection. One every 1.25 s would fill a default server in two minutes, so no other is tried while one waits.
When clients hold every connection the guard logs in as a WAL sender, which is counted apart and takes SQL. `pg_rewind` can't, so a full primary costs a copy.

## Lost files

A look at the catalog's files is not enough on a standby. Replay makes a missing file anew, with only the pages that it is sent afterwards, and the table then looks present.
So removals are watched with inotify, and each is put to the catalog: a removed file that a table still names is a loss. The server removes a file only once its
table is gone. The finding is stored, since a restart would forget it. Comparing directory listings was the other choice, but a file system reuses inode numbers.

The source of a copy looks at its own files before it ends that. Otherwise two replicas that had each lost a table would end with one lost for good, and replicas that all lacked one file would copy for ever.

When the whole directory was removed, the failover worked and nobody could log in afterwards. With `pg_hba.conf` and the guard's copy of it both gone, the primary took that for an edit to an empty
file, and sent it to every replica. The last rules are now also kept in memory.

## Short and stale files

PostgreSQL takes a file's length for the table's, and records it nowhere else.

| Option | Why not, or why |
| --- | --- |
| `pg_class.relpages` | It is an estimate, and a vacuum lowers it only after it has truncated. |
| compare with the primary | It is needed most when the primary has just died. A primary also has empty pages that it never logged. |
| store the lengths now and then | A length may not be on disk yet, and a table that was made since the last look would have none. |
| **work the lengths out from the log** | Kept. A record before the last checkpoint's redo point proves that its page is on disk. Any truncation or drop in the log, replayed or not, lowers the bound. |

The same records give one page of each table whose LSN must be at least so high, which finds a file that is older than the rest. The catalog has the last word, since
a transaction that aborts empties its files before its record is flushed.

A page whose checksum is wrong may be half written, or torn by a crash and so far mended only in memory. Either way the log names it after the redo point, since the first change after a checkpoint is logged with
the whole page. So a page counts once two reads agree and the log does not name it, or the server has failed on that file. `pg_checksums` needs a server that was shut down cleanly, and a base backup forces a checkpoint.

## Whose fault a failed start is

The SQLSTATE does not say: a misspelt library and a lost table are both 58P01, and most errors are XX000. The verbose log also gives the source file, in any language, so the evidence is a SQLSTATE of that kind from a file
that reads the data. The list names the files to blame, so an unknown error keeps the data. Trying the same settings on a new, empty cluster was considered, but a server that the kernel kills for memory passes that test too.
The version is compared first, since `pg_controldata` calls another version's control file corrupt.

## Subscriptions

Apply workers set `synchronous_commit` from their subscription's row, above every other source, and the default is `off`. So when the followers paused and the primary then died, the publisher never sent those rows again.

| Option | Why not, or why |
| --- | --- |
| correct the row at the next audit | The workers start within milliseconds of the commit. Kept only for rows that are already there at a promotion. |
| an event trigger | It has no window, but it is an object in each of the user's databases and dumps, and a database made from `template0` lacks it. |
| `wal_receiver_status_interval = 0` | Workers still answer a keepalive, and standbys need the setting. |
| lock `pg_subscription` | A dump holds it for hours. |
| **lock `pg_replication_origin` before the commit is acknowledged** | Kept. The row is hidden until the relay acknowledges it, and every worker reads that catalog as it starts. |

If that lock can't be had in 200 ms, the next probe corrects the row, and the log says so.

Decoding in SQL had been left outside the promise, on the guess that the guard could not see it. But the server logs the start of each decoding, after it has fixed where that will stop, so it is covered as an abandoned commit is.
One gap is left: a commit record that is only partly flushed at that moment is decoded once the rest is, and an answer may by then have been cleared to go.

## Shared memory

The guard marked the System V segment for removal, so that the kernel freed it, until that [proved unsafe](bugs/second-server-on-primarys-data.md). But PostgreSQL finds a dead server's POSIX segments through that one, so those then stayed in `/dev/shm`. Leaving it unmarked
would leak it whenever the data is replaced, since its key is the directory's inode. With `dynamic_shared_memory_type = mmap` the segments are files in the data directory, and nothing outlives that.
The price, which has not been measured, is that a large parallel query can write its shared memory to the disk.
