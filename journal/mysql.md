# MySQL

Most large sharded fleets run MySQL. This entry has the reasons for the engine's design, what was checked, and what was measured. [A later one](mysql-finishing.md) has newer figures.

## The guard carries the log

A prototype tried MySQL's own semi-synchronous replication between the replicas. A restarted replica dropped a write that it had acknowledged, a replica showed a write with no quorum,
and one reconnected to a restarted primary by itself. Syncing the relay log cut its throughput fivefold. The guard would also have needed a second way to count quorums and compare logs.

So the guard is the only replica of a primary's server, and the only source of a follower's. The server commits only what has a write quorum, and its binlog is deleted at each start.

| What MySQL does | The rule | Its test in `internal/mysql` |
| --- | --- | --- |
| SIGTERM commits what waits, and clients hear OK | Only ever kill it, and hold answers at the port | `ATerminatedServer…` |
| A cut-off primary acknowledges writes that change nothing, and reads | The read gate | `ADeposedPrimary…` |
| Turning semi-sync off releases every commit | Hold answers until the server's GTIDs have a quorum | `AnswersAreHeld…` |
| Recovery commits binlogged transactions that were never acknowledged | Delete the binlogs | `AStatementWithNoQuorum…` |
| After a power cut a binlog claims GTIDs that InnoDB lacks | The same | `PowerCuts…` |
| Opening a dump acknowledges all before it | Dump from the last acknowledged position | `NothingElseEndsTheWait` |
| `CLONE` waits while a commit does | Freeze the server, and copy its files | `APrimaryWithNoQuorum…` |
| `super_read_only` and `FLUSH` wait behind a commit | Never fence with SQL | the contract's Yield, and `ClientsWaitThrough…` |
| InnoDB forgets the GTIDs of some statements | Fill a hole that has no rows, and call any other damage | `AStatementWhoseGTID…` |
| Without `log_replica_updates` a follower loses a prepared XA transaction | Keep it on | `AStatementWithNoQuorum…/xa` |
| 8.4 leaves the directory of an undone `CREATE DATABASE` | Remove it at a start | `AStatementWithNoQuorum…/databases` |
| Other storage engines stop an applier, and `sql_log_bin=0` can't be seen | Refuse the engines, and withhold the privileges | `WhatAFailoverWouldNotKeep…` |
| A follower can get a GTID of its own, and a tag breaks the numbering | Never acknowledge either. The first needs a copy | `AWriteToAFollower…`, `AForeignGTID…`, `NoClientOfAFollower…` |
| Through a socket every client is `localhost`, and a first login with no TLS fails | No root account, and the port gives an RSA key of its own | `Logins` |

## Recovery with no binlog, in the source

It is no documented contract. These were read in stored versions of MySQL's source and of forks, not at the tags of 8.4 and 9. The tests show the same behaviour on 8.4.2 and 9.6.0.

- With no crashed binlog to scan, `MYSQL_BIN_LOG::open_binlog` calls `ha_recover` with no list of committed transactions.
- If InnoDB is the only engine with two-phase commit, `ha_recover` then forces the heuristic to rollback. With a second such engine it would not, so no plugin may be loaded.
- `recover_one_internal_trx` in `sql/xa/recovery.cc` commits only what is in the list, or under the heuristic to commit. So `tc_heuristic_recover` is refused as a setting.
- `recover_one_external_trx` rolls back an XA transaction that is prepared only in the engine, and keeps one that is marked as prepared in the coordinator too.
- `Clone_persist_gtid` puts a GTID in the transaction's undo log at its commit, and not at the binlog's internal prepare. Other statements' GTIDs reach the table only with those of a whole binlog file.
  So the guard ends a binlog file and flushes the redo log before it trims.

## The port ends TLS

The prototype relayed bytes unread to a loopback port of the server's. That needs a third port for each replica, lets any local user go round the guard, can't require TLS only of
remote clients, and must confirm every answer: six round trips for one of sysbench's transactions. Ending TLS in the guard costs the relaying of the login. In return the server has only
a private socket, certificates are renewed as for the other engines, and `exchange` can tell which answers promise nothing yet.

Each other answer must also wait until the server's commits have a quorum. If the binlog's file ends at the last acknowledged transaction, one `stat` shows that. Otherwise one query of
`gtid_executed` serves all the answers that wait. The two were not timed apart.

## Libraries, and what is shared

All SQL and the dump's login go through `go-sql-driver/mysql`. `go-mysql-org/go-mysql` has a binlog reader and a server, but both bring in TiDB's parser module, and the guard needs only to frame packets
and read the first event of a transaction. The port's event loop, the read gate, the server's clock and the disk's pulse are those of the PostgreSQL engine.
PostgreSQL's supervisor follows WAL through its processes, and simdb's log is tied to its own entries and to the scheduler's turn, so neither is shared.

## Measurements

All are on MySQL 9.6.0, with every server, guard and client on three cores of a busy machine. Runs differ by up to a half.

`cases/slow/mysql-throughput` on ext4, in transactions a second, with the median and range of turns of 3 s. The first run had two turns. The second had three, while a test suite filled the machine.

| Run | Load | Clients | Round trip | Shard | Stock, relay log synced | Stock as usual |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `oltp_write_only` | 1 | 0 | 320 (298-343) | 167 (164-169) | 436 (431-440) |
| 1 | `oltp_write_only` | 32 | 0 | 594 (489-699) | 201 (200-203) | 590 (481-700) |
| 1 | `oltp_point_select` | 1 | 0 | 2,633 (2,592-2,673) | 9,966 (9,026-10,906) | 10,447 (10,020-10,875) |
| 1 | `oltp_point_select` | 32 | 0 | 11,931 (10,230-13,631) | 37,208 (36,937-37,479) | 48,244 (43,404-53,085) |
| 2 | `oltp_write_only` | 32 | 0 | 388 (385-528) | 150 (145-211) | 562 (523-781) |
| 2 | `oltp_write_only` | 32 | 2 ms | 512 (385-623) | 172 (169-176) | 631 (463-669) |

So the goal of four times equally durable stock is not met there. With 32 writers the three servers took 1.6 cores and the three guards 0.36. With 32 readers the primary's guard
took 0.72 beside its server's 0.87, mostly in system calls. Nothing was tuned. An idle guard took 3.7 thousandths of a core and 9 MB.

In one run of `mysql-outage`, a killed primary stopped writes for 324 ms at the median, of which about 230 came after the term change and are not explained. A wrong setting with the global store
down was repaired in 36 ms at the median, and 95 ms at most.

`mysql-chaos` at its own size overloads three cores. Of two runs there, one passed, and one failed for a needless failover and a fault that could not be injected. With `--shards 1 --rate 30`, seeds 1 to 5 have passed,
after three failures in which the lab could not inject a setting: twice a repair came between its statements, and once the primary's server was still starting. Every run kept all five promises.

## Wrong guesses

- That a shard's first term has one marker. `Seed` and `Lead` share it.
- That `super_read_only` keeps a follower from logging. `ANALYZE TABLE` of a missing table, or for a histogram, gets a GTID though it fails.
- That the server would decode a directory's name through the `filename` character set. Stray directories with letters beyond ASCII stayed, until the guard matched them by a pattern.
- That row format makes followers equal. See [the bug](bugs/mysql-alter-differs.md).
- That a lab could change a source in three statements. The repair came between them, so the lab now starts again.
