# The parts that keep a server running

The engine had 301 methods under one lock, and a server's home had 90. This is how the supervision of a server was divided, and why.

| Part | Owns | Sees the engine as |
| --- | --- | --- |
| `internal/child` | a server's clock, the weighing of its backends, the line of new connections, the disk's pulse | four questions about processes. It knows no engine, so another can share it. |
| `postgres/supervisor` | what the probes and trial logins carry from one to the next | a snapshot, and a place to publish copies |
| `postgres/integrity` | the losses and the extents, under its own lock | a snapshot, and a wait for a condition on one |
| `postgres/rebuild` | the last failure, and the templates that have spoiled a copy | the same, and two changes to the ledger |

A `server.Home` is a `Dir`, which only reads and writes files, a `Launcher`, which runs programs, and a `Connector`, which opens sockets.

## What stayed in the engine

**The watcher's findings are copied into the engine.** Many waits join a fact about the server with one about the log, such as replay having reached the log's end. Behind a lock of
the watcher's own, each would need two locks and two wake-ups.

**A whole copy is put together in the engine.** It holds the ledger, the log, and the files of the slots and the archive, which the rebuilder would otherwise have to know. The rebuilder writes and checks only its base backup.

**A promotion, the running of the server and the upkeep** have types of their own, but are in the engine's package and use its fields under its lock. They order the other parts' steps. Of these only a promotion has state of its own.
The engine itself is left with about 60 methods.

## The rules in full

This is the detail behind [the manual](../docs/postgres.md), as of version 0.4.

### Faults

| Fault | Remedy |
| --- | --- |
| a standby's `primary_conninfo` wrong or empty, or its replay paused; `default_transaction_read_only` on for a whole server, the primary's too | put right under the cell lock, with a reload. No session ends. |
| a standby's server exited or hung for 2.5 s; its WAL receiver or its replay says for as long that it waits for WAL that it could take; or its receiver or its recovery stands still for 10 s | started again under the cell lock, on the same data |
| a standby's files are damaged | reseed |
| a standby promoted by hand | a directory `pg_wal/xlogtemp.PID`, which the guard keeps there, makes the server exit before it changes anything. It is started again on the same data. If one is promoted all the same, the port passes on no answer from it, and the repair replaces its data. |
| a deposed primary with WAL that the new one lacks | the tail goes to `postgres/cut/` in the data directory, for `pg_waldump`, where the newest eight stay; then `pg_rewind`, or a base backup if that stands still for 15 s or fails, as it does when clients hold all of the primary's connections |
| a standby whose data has gone past its log, as after a torn write | it is stopped, and the repair replaces its data by a base backup |
| stopped data that replay would not make right: its checkpoint is not in the log, or a database that was cloned with `STRATEGY FILE_COPY` would be cloned again from a changed template | a base backup. The old data stays until that is whole. |
| PostgreSQL was started by hand on a stopped primary's data | what that server wrote never reaches the log, and a base backup replaces the data. On data that is in use, PostgreSQL refuses to start. |
| an empty or damaged log, another shard's, or one too far behind | reseed |
| the primary's server exited or hung, or is unusable | term change |
| a sync that fails | the replica is damaged, even after a restart: on the primary a term change, and then a reseed |
| a disk that stalls for `failover-after`, or has under 32 MiB free | on the primary, a term change; a standby is reported, and replaced on another host if that lasts for 15 s |

Before it replays a change to the template of a `FILE_COPY` clone, a standby makes a restartpoint. A rewind or a copy that spans both the clone and such a change is refused, and a new copy is taken.
During that one the guard keeps a session in the template, if it allows connections, so a clone or a drop of it fails with "being accessed by other users".

A recovery, a rewind or a copy goes on for as long as it advances. A copy ends with the WAL that was written while it travelled, so one is enough if the link is quicker than the writes.

**A busy server is not a faulty one.** The times above count only the time that the server has had. The replica's log gives that account with each verdict.

| While | The time counts |
| --- | --- |
| one of the server's own processes has been stopped by a signal | in full |
| one of its own processes, or its guard, waits for a processor | not at all |
| the guard's own sync of the same disk is overdue | not at all, since the stalled disk has its own row above |
| one of its own processes waits for a disk, or a client's has stood still in a wait for a disk or a processor | for an eighth |
| its guard is too busy to serve it at once | for an eighth |

While its data is rewound or replaced, a replica is unready: it does not
acknowledge, and is not promoted. It must log in to the primary, so a lock that holds up logins there holds it up too. A primary that has had no write quorum for 6 s ends its dropped clients' backends to free such a lock.

These raise the fault `database-alert` within a few seconds. It shows in `cellmend faults` and `cellmend_open_faults`, and is left to you.

- A slot of yours holds over 1 GiB of WAL, or over half as much as the disk has free, or has lost WAL.
- A logical slot can't be passed on, or a standby has an idle one of its own from before the present primary.
- The WAL archive is behind or has stopped, or there is a tablespace.
- The primary's `pg_hba.conf` is still as version 0.1 made it, and so asks no client for TLS.
- One of the server's own processes is frozen.
- The primary's new sessions have waited for about 9 s for a lock on a catalog. The alert names the process that holds it. If all databases share that catalog, or you have no database but `postgres`, the shard is shown as down, and is not failed over.
- The primary ends each new session in the database `postgres`, since a library in `session_preload_libraries` or `local_preload_libraries` can't be loaded. If that is so in your other databases too, of which the guard tries eight, and no role has a value of its own, the shard is shown as down, and is not failed over. A superuser gets in with `options='-c session_preload_libraries= -c local_preload_libraries='`.
- A database refuses the guard's logins, as when this machine lacks its locale.
- A standby has restarted while a transaction with over 64 subtransactions is open on the primary. Like a plain one, it takes no clients until that ends. It still acknowledges, gives copies and can be promoted. It shows as backlogged, so an open standby is preferred, and a roll waits for it.
- A database's collation version is not that of this machine's C library or ICU. Its text indexes may be wrong there. A standby whose library is not the primary's does not lead.
- The data directory has a link, which a copy would drop, or another user's file, on which a copy or rewind would fail.
- A rewind or a copy failed. It is tried again, after a pause that doubles up to 16 s.
- The guard can't use its role, which has been renamed or demoted. A primary's guard puts that right within 0.1 s, unless its own session has ended or the cluster's first superuser was demoted too.
  Undo it then, since meanwhile a switchover may be refused, and a standby that restarts takes no clients.
  Otherwise the next promotion puts the role right in single-user mode, which costs a restart and one or more further term changes. A renamed role stays behind, with no login and no powers: remove it with `DROP OWNED BY` and `DROP ROLE`.
  A locked-out replica can't give a whole copy, so a term change that first needs one leaves the shard down.
- The database `postgres` has been dropped, allows no connections, or is locked by an open rename. The guard uses `template1` meanwhile, and leaves that for a clone of it, during which clients wait.
- `ALTER ROLE` or `ALTER DATABASE` has weakened a commit, as below, or a stream has taken the guard's name, which makes reads wait for commits.
- The server's WAL buffers can't be read, so reads are slow.

### Unusable servers

A server can run and still be of no use. Such a primary is deposed if another member is usable, and such a standby is promoted only by a failover that has no better. `cellmend explain` gives the reason.

| Sign | Found within |
| --- | --- |
| its files are damaged | see below |
| the server may not use its directory, or a database's | 0.5 s. A repair or a restart gives it its rights back. |
| commits wait for the guard's WAL sender, or for a process that holds up the WAL | 2.5 to 3.5 s |
| three of the guard's logins in a row fail or get no answer | 3 to 11 s from the first sign of trouble, such as a client that does not get in. While other clients do, 8 s more. With no sign, a minute more. |
| a primary's checkpointer or WAL sender is frozen, or any of a standby's own processes | 6 s |

A server that has no connection left is not unusable, and neither is one whose catalog is locked, though new sessions may wait for that.

### Damaged files

| Sign | Found |
| --- | --- |
| a table's, index's or database's file is removed, or one of `pg_xact`, `pg_multixact` or `pg_twophase`, or one that every server needs | within about 1 s |
| such a file is missing or shorter than the last checkpoint left it, or a table's last changed page is older than that | before each start, promotion and copy; after each checkpoint; and within 1 s of the change, or on a busy server 1 ms for each file if that is longer |
| a database's `PG_VERSION`, or a `pg_filenode.map`, is missing or wrong | within about 1 s |
| a page of a table or index has a wrong checksum or header, or is all zeros though it has been in use | within about 1 s of the server's failing on it. Every page is also read after each start and once a day, for at most a quarter of the time. |
| the replica's disk is behind its witness, as after a restore, or a copy made while it ran | as it starts |
| the control file's checksum is wrong, or three starts in a row fail in the code that reads the data, or get stuck in replay | at those starts |

A replica with damaged files has the fault `files-damaged`. Its log is sound, so it goes on acknowledging, and a failover can take writes from it. But it is never promoted,
not by `switchover --to` either, and gives no copy or rewind. A primary is deposed if another member can lead.

Only an agent replaces the files, by a reseed. So a hold or `observe-only` keeps them, `history` has the repair, and followers go one at a time if the write quorum needs that.
The copy needs room beside the old data. A loss is remembered until then, through restarts, whatever the files look like later. On a primary, it also ends if you drop or rebuild what was lost.

A promotion, and the end of a copy, a rewind or a base backup, wait until every file has been measured, which takes longer the more files there are.
To ask which table a file belongs to, the guard logs in to that database for a moment: after a start, after a table there is dropped or rewritten, and every 10 minutes.

### Limits

- A primary that is deposed is stopped with no checkpoint. So is one that is chosen again while its server is unwell or its commits have stalled, or when a member needs a whole copy that its own cell does not make.
- After a crash or a copy, a server syncs its whole file system once before it starts, and so waits for other programs' writes to it. Where those are
  heavy, `recovery_init_sync_method: fsync` has it sync only its own files, one at a time.
- A promotion waits for replay. It gives up after 2.5 s if that is stuck, and otherwise after 10 s with no progress. Of standbys that are otherwise fit, one that has over 64 MiB to replay, or
  whose replay has been behind and still for 0.5 s, is chosen only if none is further on. Replay that waits for a query is never restarted, and shows as `lagging`. A promotion that meets a raised limit in that WAL fails, and the term change is made again.
- `hot_standby_feedback` is fixed at off, so a long query on a standby is cancelled when replay has waited `max_standby_streaming_delay` for it.
- Commits take turns in one log, so one that follows a bulk write waits until the followers have the lead that it is allowed.
- WAL is written twice on every replica, and up to `--keep-log-mib` of it is kept beside `pg_wal`, or more for a follower that is catching up. A standby also keeps, in both, all that it has yet to replay.
  Every replica keeps what the archive lacks. Each promotion leaves a segment in `pg_wal`, until 256 MB more have been written.
- A record that the server was still copying when it wrote the page is told from a whole one only by its CRC-32, as in crash
  recovery. At the [measured rate](postgres-relay.md#overlap-the-two-syncs), one would reach a follower in some
  thousands of years of full load. The primary would not commit it, and would report a damaged log.
- Each server takes one inotify instance, and a primary a second. With none it warns: commits are then slower, a lost file can take 10 s to find, and an idle replica polls, at many times the cost. Raise `fs.inotify.max_user_instances` on a machine with over 60 replicas.
- The port takes a thread for every four sessions, up to half of the processors. Between messages that come within 0.2 ms of each other, such a thread
  spins if nothing else wants its processor, so a busy port shows more CPU time than its work needs. Where queries keep every processor
  busy, short statements slow down most.
- While a WAL record travels, each guard needs memory for twice its size. A record can be 1 GiB.
- If the primary is lost while a replica that the next write quorum needs is unready, writes wait for a whole copy to it.
- `pg_rewind` and a base backup read from the primary. They keep to the limits on copies, but wait in no queue. A rewind that is interrupted
  can't go on. Where a shard of over 64 MiB would need a base backup, the replica asks for a reseed instead, and takes the base backup only if none has begun for 15 s.
