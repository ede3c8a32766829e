# A subscriber that keeps up

## The problem

An operator's trial measured a subscribing shard at 376 rows a second, against its publisher's 965. The guard gave every subscription `synchronous_commit = on`,
so one worker waited for a write quorum for each of the transactions that many clients had committed side by side.

That setting was older than [the hold on what a server sends](postgres-outlet.md), and than the port's wait for commits that are shown with no quorum. Those two keep the promises without it.

## The options

| Option | Outcome |
| --- | --- |
| Only stop forcing the setting | The publisher sends a keepalive whenever it has caught up, and the worker answers each. Every answer waited for all the WAL so far, so a test's worker stood still with its next transactions unread. |
| Take each send over, and deliver it once it has a quorum | Judged on paper. It needs the worker's socket, and a signal can make the kernel repeat a call that the guard has answered. |
| Let the answers wait for what is flushed, by the gate's usual wait | 261 rows a second against 1,137. We blamed its query, but with no query it was 246 against 689. That wait includes commits that the log has read before their flush, which comes 200 ms later. |
| **Let them wait only for what is flushed, which the guard reads in the server's memory** | Kept. |

PostgreSQL's worker confirms a transaction only once its own commit is flushed, so that a crash loses nothing. If all that is flushed has a quorum, a failover is no worse than a crash.
A commit record has the worker's position too, so no row is applied twice. All else keeps the longer wait: a worker's first send, since it takes its predecessor's commits for flushed;
what a trigger sends on another connection; and the workers that copy tables. A confirmation also waits for the clients' commits that show,
since [the worker may have skipped a change for one](bugs/subscriber-confirmed-a-skipped-update.md).

The code that forced the setting is gone, with its lock on the catalog and its reading of the WAL. A subscription that an earlier release has changed keeps `on`, since nothing shows who chose that.

## Measured

By `cases/slow/postgres-subscriber-under-kills`: two shards of three replicas on a tmpfs, on three cores that another lab shared. Eight clients insert single rows for 10 s. Semicolons part runs.

| | Published, rows a second | Applied meanwhile |
| --- | --- | --- |
| Before | 1,018; 666 | 921; 569 |
| Now | 558; 1,282; 347 | 558; 1,282; 347 |

The last of those runs went on through 20 kills and moves of both primaries. All six replicas ended with the same 26,872 rows, none twice, and none of 819 reads saw fewer rows than the one before.

A read at the subscriber's primary now waits for the commits that it may have seen. Beside 300 rows a second, the median read took 6.1 and 5.6 ms, against 3.7 before.
With no delay between cells the old wait is short, so these runs understate the gain. A longer round trip was not measured.

With the wait for clients' commits, one run published 973 rows a second and applied as many. A model that had not written the code then made 40 strikes at a subscriber and its plain publisher,
on 15 and 18, with prepared and streamed transactions, first copies, gated commits and a replica of `8501e6a8`. No row was lost or doubled, and no read went back.
