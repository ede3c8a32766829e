# Surviving PostgreSQL's administrators

The drills break processes, disks and networks. An auditor who had only the manual tried what administrators do instead, and five ordinary
acts left a shard down. None lost a write. In three of them the shard looked healthy until its next term change, since the guard's one session was already open.

## Who the guard logs in as

It logged in as `postgres`, with the fleet's password. So a changed password, or a restore of another cluster's roles, locked it out at the next start, and
then no replica could be promoted to undo that. `ALTER DATABASE postgres SET` reached its sessions too: a read-only default looked like drift that no repair could cure, and a
serializable one failed every probe of a standby.

| Option | Why not, or why |
| --- | --- |
| an alert | It leaves the shard down if a failover comes first. |
| put the password back | It would undo the change of a leaked password. |
| trust `postgres` for the guard alone | `pg_hba.conf` tells sessions apart only by address, user and database, and clients come through the same socket. |
| a loopback port with certificates | A port and a key for each replica, and a server that others can reach. |
| a role of its own, trusted, which the port refuses | Built first. A review became superuser in three ways: by `dblink_connect_u` to the private socket, as `cellmend@` under `db_user_namespace`, and on a plain server whose adoption was given up. |
| **a role of its own, with a random password in the ledger** | Kept. The ledger already travels with every copy, and with the first entry that an adopted standby gets. The role is added only at the cut-over. |

A dump of another cluster's roles would carry that cluster's password, so each probe reads the role, and a primary's guard puts it back. It is the guard's own, so that undoes nobody's
choice. The role holds one privilege, only so that `DROP ROLE` fails. Its sessions set, as they start, each setting that could break them. If the database `postgres` is gone they use
`template1`, as PostgreSQL's own programs do. They first hung up after each query, so that `CREATE DATABASE` could run. But that statement locks its template against
logins, and the server was then killed as hung.

A role that was renamed or demoted could not be put back that way, so it raised an alert, and the next term change left the shard down. The manual's cure was to hand the cluster back and adopt it again. When we
came to try that, two replicas each took themselves for a primary, of different terms, and the operator would have had to choose. So a promotion that finds the guard locked out now shuts the server down, restores the role in
single-user mode, and fails. That WAL is an entry of its term, which the next term change takes over like any other. In ten trials on 15 and 18, with the primary killed, every replica killed, or a switchover, writes
were back in 1.1 to 2.4 s and none was lost. In two more, a switchover with the role demoted was refused, and the shard went on serving.

A review then left the shard down in three ways through that step. Single-user mode read a pending `wal_level=minimal` and wrote it to the WAL, so it now takes such settings from the control file. The shutdown waited
for a hung `archive_command`. And we had picked `template0` as the one database that is always there, which it need not be.

## Limits that a standby must match

A standby refuses to start with `max_connections`, or four others, below the values in its control file. Every server here starts as a standby. So lowering one made a
server exit at each start, and the cure for that was a copy, which brought the same setting back: 43 exits and 350 MB of WAL in 10 s. Raising one on the primary had both standbys copied at once.

The guard now asks the server's program for each value, and raises those that are too low. That takes six short processes at each start, run side by side. Doing it only after a
failed start was cheaper, but would have spent one of the three starts that decide on a copy.

The price is that these five can never be lowered. A server could be promoted with `hot_standby` off, which skips the check. But the engine can't tell a planned
change from a failover to a standby that was merely set too low, and that failover would wait for a restart and then refuse clients. It was not built.

## Servers that all fail to start

With a misspelt library on every replica, the shard stayed down after the files had been put right. The term change waited for a server, and the repair that would start it waited for
the term change. A fence now starts an exited server.

## TLS records

While these were being checked, `pg_basebackup` hung in 4 of 60 runs on version 15. The server had finished, and the client was in `select`. Go writes TLS records of up to 16 KiB, and PostgreSQL
of 8. libpq reads once into as little as 8 KiB, so the rest stays inside OpenSSL, where `select` can't see it. Any asynchronous client can hang that way, and
[CockroachDB](https://github.com/cockroachdb/cockroach/pull/148470) met the same. With records of 8 KiB, none of 60 hung. No drill could have found it, since `pgx` does not use libpq.

A second audit then ran psycopg, asyncpg, JDBC, node-postgres and PgBouncer some 120,000 times. On the old build psycopg2 hung in 8 of 3,338 queries, and on the new in none of 14,274. It
also found that the port ended TLS with no `close_notify`, so libpq 18 reported all of 200 cancel requests as failed. And the library that decoded startup packets refused newer
minor versions and shuffled the parameters, so the port now reads that packet itself.

## An operator's work

A third audit tried the fleet's commands on PostgreSQL, with large data and untidy directories.

| Found | Change |
| --- | --- |
| A standby that a query had held back by 55 GB was promoted over one that was 0.45 GB behind, and the shard was down for 62 s. Agents knew only whether it applied at all. | The replica API has `Backlogged`. Agents could have compared indexes, but only an engine knows how many are much. |
| One file that the server could not read failed every copy. Three tries a second each cost a WAL segment, and a replica with no data never trimmed its log: 54 MiB a second. | The pause doubles, the log is trimmed, and both the file and the failure raise alerts. |
| A linked `pg_hba.conf` stopped each server that restarted, and so the shard after three failovers. | The last rules stay. Following the link was refused: a guard that is root would copy any file to where the server can read it. |
| The pause between copies never grew, since agents restart a replica whose mending keeps failing. | It is kept in a file. |
| `hot_standby_feedback` did nothing. | It is fixed at off, so that `SHOW` and `inspect` say so. Carrying it would need a way from follower to primary in the replica API, which was not built. |
| A shard stayed degraded for good after a host was destroyed and its replica replaced. | A replica that is gone and outside the cohort counts only through its faults. |
