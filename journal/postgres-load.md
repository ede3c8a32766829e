# A PostgreSQL server that is busy, and transfers that do not end

## A saturated primary

With 200 clients running heavy queries, and each replica on one core, version 0.2 failed over 6 to 13 times a minute, and the load followed. We blamed the probe's
timeout. That was one of four causes. Each row adds to those above it, and is one run on a busy shared machine.

| Change | Term changes | Cause of the last |
| --- | --- | --- |
| Deadlines on the time that the server has had, by the kernel's counts; busy backends put behind, to four shares a processor | 5 in 60 s | the guard was silent |
| All clients' backends put behind, to one share a processor, and looked for every 20 ms | 2 in 18 s | slow, and then silent |
| Logins wait for a look that is overdue; a crowded primary is not moved for slowness | 0 in 30 s, with a longest pause of 0.6 s | |

- Each backend starts a session, and the kernel schedules each session as a group. So the guard had one share in 200, and a backend's own niceness changed nothing: the session's must be set too.
- The first version weighed only the backends that it caught running. Those still logging in came in at full weight, and 200 TLS handshakes queued inside the guard ahead of the look that would have helped.
- A starved guard measures its syncs and round trips as long, 178 ms against its followers' 4, so every other member seemed better.
- Putting every backend behind at all times would be simpler, but any other busy program on the machine would then starve the database.
- Faking `setsid` would put the whole server in one group. `pg_cancel_backend` signals a backend's process group, so it would stop working.

## Transfers

| Fault | Cause | Change |
| --- | --- | --- |
| A rewind never ended once its session on the primary stopped answering | It had no deadline, and neither had a base backup before its first byte. | A rewind advances while its process runs. A silent primary is excused only while another session finds its checkpointer at work. |
| A copy over a slow link was never enough | It ended with the WAL up to the end of the base backup. Sending that took long enough for the primary to trim what came next. | The copy goes on to the WAL that arrives meanwhile. The data is synced before that, so little time passes between the copy's end and the first fetch. A follower that still fetches then holds the log, up to the size of a copy. |

Keeping the source's log for longer would not do: the source is usually a follower, and it is the primary's log that must continue the copy. Our first form ended
the copy as soon as a round did not gain on the log. Autovacuum then wrote 350 MB in 12 s, over a link of 14 MB a second, and the copy was wasted. It now gives up only after five minutes with no gain.

## Shared memory

A plain server that was killed frees its POSIX segments at its next start, by a list that it finds through its old System V segment. We had made that segment go with its last
process, to stop another leak, and so cut the way to the list. The guard now notes the list's name, and removes the segments itself. Forcing `mmap` would have been one line, but makes parallel queries write to the disk.

## Two tests that failed on a busy disk

`TestPrimaryThatLosesFilesIsUnusable` failed at once with each sync delayed by 150 ms. It removed a new table's file before the checkpoint that follows a promotion had synced it, and a server rightly ends on that. The test now
makes a checkpoint first. Its removal of a database's directory also raced with the guard's login there, which writes a file.

The test of a kept primary did not fail with that delay. By reading, a slow disk could break it in four ways: a promotion dropped a standby's sessions if replay stood still for 0.5 s, which the test did not expect;
a suspension gave up after 1.25 s; sessions were dropped if the new term's first quorum took 3 s; and a probe that waited for the disk passed for a hang. The first has gone, since a promotion now ends all sessions. The next two have a test.

## The rules in full

This is the detail behind [the manual](../docs/postgres.md), as of version 0.4.

The guard lets 16 new connections at a time wait for the server, and keeps the rest in line, so its own never wait behind a storm of logins.

When four or more
backends for each processor all want one, the guard raises the clients' backends' niceness until together they weigh as much as one process for each processor. Other programs
on the machine then go before them. They get their place back 10 s after the crowd has gone, if the guard may lower a niceness. Meanwhile the primary is shown as `slow`, and is not moved for that.

If such a crowd makes answers late, the port gives the server only as many requests as it answers in 0.5 s, and at least three for each processor. Other new transactions wait at the port.
One that has waited for 2 s is refused with SQLSTATE 53300. That ends its session, if it has ever sent a `BEGIN`. The server has seen nothing of it, so it is safe to try again. While some are refused or given up, the newest go first.
These never wait: a transaction that has begun, a session whose last transaction had each answer within 0.25 s, replication, and applications whose names begin with `psql` or `pg_`.
Nor do statements that take over a third of a second of a processor each, unless they are failing late. `statement_timeout` does not count the wait, and a cancel request does not end it.

While a shard is between primaries, a standby holds each direct login for up to 1.2 s, during the first 3 s. Clients that search among the replicas then cost it no process, and
leave the processors to the promotion. Logins through a gateway are not held.

For 5 to 15 s after a server has been slow to start two processes in a row, its port also slows a program that searches in a loop. A program is an address, a user and an `application_name`.
At a standby that has refused statements in two of its brief sessions in quick succession, its logins in the next minute wait for 2.5 s. At a primary where it has a pool, and has likewise ended two sessions of one statement each, the wait is 1.5 s.

While over five threads want each of the machine's processors, a primary takes its logins in turn, and first that of a program with no session. A standby then holds three in four logins of a program that has just searched or given up. Neither wait is over 2.5 s.
