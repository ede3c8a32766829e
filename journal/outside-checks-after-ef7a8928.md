# Checks of `ef7a8928`, and of the fixes after it

Models that wrote none of the code made these, on real processes. They shared a busy machine, so they say little about times.

## The record

This is of `ef7a8928`, before the fixes.

| Engine | Requests | Faults | Acknowledged writes |
| --- | --- | --- | --- |
| simdb | 341,136 | 38 | 212,429 |
| PostgreSQL 15 | 124,158 | 93, two at once | 27,102 |
| MySQL 8.4 | 43,186 | 72, two at once | 8,954 |
| MySQL 9.6 | 46,285 | 17 | 10,332 |

No write was lost, the replicas agreed at the end, and P1 to P4 held where they were judged. MON-1, MON-2 and GW-4 broke in the PostgreSQL run, which was not repeated or traced.
An external etcd kept 33,589 writes through 15 faults. In 220 real cuts of MySQL's disks, a canary's unsynced write was dropped each time.

Aimed trials then broke P5 and P1 on MySQL with its default of four appliers. Every lab and test had run with one.

## The unreleased features

[Major upgrades](major-upgrades.md#taken-out) and [replicas for reports](replicas-for-reports.md#taken-out) had losses or holes, and were taken out.
Certificates for clients stayed revoked through failovers and with agents cut off, and sessions of pgx, JDBC and psql moved. Operators' certificates named the right person.
An agent's own refusal of a revoked operator was not tried.

## The fixes

Six testers each took a group of fixes for about half an hour. Every one found something.

| Group | Finds | Of which the fixes had caused | Still open |
| --- | --- | --- | --- |
| founding and adoption | 4 | 1 | |
| stray files, and a follower's commit | 1 | 1 | |
| restores, backups and `release` | 5 | 0 | |
| MySQL's statements | 9 | 4 | |
| gateways and `exec` | 5 | 2 | `survey-stalls-client-of-many-functions` |
| sites, MySQL's backups, and some second fixes | 3 | 2 | `adoption-with-declared-backups-never-starts` |

About 240 kills of a PostgreSQL primary, amid some 30 kinds of statement, left the same rows everywhere.
The last group's two regressions were a restore that was refused after a promotion that lost nothing, and a MySQL adoption that took `/* Reset global counters */` for `SET GLOBAL`.
The first now goes by the record's lossy term, and the second needs a whole assignment.

The second fixes for MySQL's statements, for gateways, and for that last group pass their testers' scripts, but no new tester tried them. Nor did one try the reading of every page before a backup is approved.

The testers also read the tests that those fixes changed. Three had become weaker, and their authors restored them: MySQL's comparison of counters, its refusals of DDL, and two odd names in a session's survey.

## What the fixes cost

`92c9a090` and `effc12bf` took turns, three times each, on 32 cores and a tmpfs. The commands were `cases/slow/postgres-throughput` and `mysql-throughput`,
with `--round-trips 0 --rounds 1 --seconds 4`, and `--clients 32` for MySQL. The plain servers' own rates varied by up to 44%, so only a large change would show.

| Figure | `92c9a090` | `effc12bf` |
| --- | --- | --- |
| PostgreSQL reads at the port, as a share of a plain server's | 0.46, 0.47, 0.45 | 0.48, 0.45, 0.48 |
| the same at the gateway | 0.41, 0.35, 0.40 | 0.37, 0.37, 0.40 |
| TPC-B at the port | 0.44, 0.43, 0.44 | 0.47, 0.45, 0.42 |
| the same at the gateway | 0.36, 0.47, 0.37 | 0.41, 0.41, 0.36 |
| MySQL's writing transactions a second | 3,441, 3,812, 3,638 | 3,199, 3,213, 2,904 |
| those as a share of usual semi-synchronous replication | 0.57, 0.65, 0.63 | 0.57, 0.63, 0.86 |

MySQL's median rate is 12% lower. The later lab also has four appliers where the earlier had one, and the two causes were not told apart. Failovers, backups and a large `ALTER TABLE` were not timed.
