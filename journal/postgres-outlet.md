# What a PostgreSQL server sends past the port

A subscribing shard lost 20 of 22 rows when its postmaster was killed while the followers paused. The guard had made each subscription commit synchronously, and we
had taken that to be enough. But the wait for a quorum can end without one, and the worker then confirms the rows to its publisher, on a connection of its own.

We found four ways there: the postmaster dies; the worker is cancelled; it is terminated, and its successor starts from the origin's position, which is already past
the rows; and the setting is `off` for a moment. Table sync workers, `postgres_fdw`, `dblink` and extensions' workers also have connections of their own.

| Option | Outcome |
| --- | --- |
| Kill the worker when the log shows an abandoned wait | A race, and a dead postmaster logs nothing. |
| Rewrite each subscription's connection string to a proxy | Users and `pg_dump` would see it, host lists and certificate checks need imitating, and it covers only subscriptions. |
| Keep the publisher's slot back with a second slot | The rows could be fetched again, but every publisher needs a spare slot, and the recovery is ours to write. |
| Preload a library | It needs C, and the server is no longer stock. |
| Trap `connect` with seccomp, and put a proxy in its place | Covers every sender. It must read the caller's memory, and imitate a connection that is in progress or refused, or libpq does not try its next host. |
| **Trap the sends** | Kept. libpq passes `MSG_NOSIGNAL` on every send, and the server passes no flag to its clients, so six instructions of filter tell them apart. The connection stays real, and with the guard dead every such send fails. |

The first five were judged on paper. With the clearance taken out, each of the three ways in `outward_test.go` loses a row in a real failover, and `dblink` passes on a row that has no quorum. With it, they pass on 15, 16 and 18.

A worker waits for all the WAL so far, flushed or not, since we can't tell which of its commits waited. A backend waits only as its client's answer would, which is one system call as a rule, so foreign queries do not pay a commit each.

Code that sends with plain `write`, as OpenSSL's own sockets do, is not held. Trapping that would need the kernel to tell sockets from files, which a filter can't.

Since 0.5, a subscription's confirmations have [a shorter wait](subscriber-batches.md).

## The rules in full

This is the detail behind [the manual](../docs/postgres.md), as of version 0.4.

What the server sends through libpq or libcurl waits for the guard, and fails if the guard is gone.

| Sender | Waits until |
| --- | --- |
| a subscription's worker, or an extension's | all the WAL so far has a write quorum. So a publisher hears of no row that a failover could lose, even if the worker is cancelled or its postmaster dies. |
| a client's backend, as with `postgres_fdw` or `dblink` | its client could be given an answer |

pg_cron runs a job by logging in at `localhost` and the server's `port`, which is always 5432. The guard leads that connection to the replica's own port, from a loopback address.
The job needs an access rule and a password, as any client does: put the password in `.pgpass` in the home of the server's user, or in the file that `PGPASSFILE` names in the host's environment.
Jobs that were scheduled on a server with another port keep that port, so after an adoption run `UPDATE cron.job SET nodeport = 5432`. Any other connection to that address, as by `dblink`, goes where it is sent.
