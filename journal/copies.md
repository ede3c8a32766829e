# Whole copies by blocks

In 0.3 a copy was one stream, of which one piece of 1 MiB was asked for at a time. On three cores, 2 GB took 9.6 s where `pg_basebackup` and a start took 2.9. At
a round trip of 60 ms it ran at 14 MB a second, so 250 GB would have taken five hours. Any restart began it again, and a follower that lacked 5% of the pages took them all.

## The design

Only the last of these was built. The others lost on reasoning.

| Design | Against it |
| --- | --- |
| A window over the old stream | The source must keep all that is unacknowledged. `BASE_BACKUP` is one process, so at best it equals `pg_basebackup`, less our TLS and our repair. Nothing can be skipped. |
| That stream, cut by content, with an index of the receiver's chunks | The index of 1 TB at 8 KiB is gigabytes, and must be built before the first byte. |
| A record of what has come, by which a copy resumes | It is wrong after any new backup start, since pages have changed, and from another source, whose files differ. |
| rsync | A second program and login, outside the simulation. Its rolling search gains nothing on pages that never move. |
| A list of files; the receiver asks for runs of blocks, with the hashes of its own | A resumed copy reads again what it has, at both ends. |

In the last, every request can be repeated and answered in any order, the source keeps no data, and resuming, changing the source and reusing old data are one mechanism.
The first request is still a `CopyRequest`. A source of 0.3 ignores its new field and answers with its stream, so no round trip goes to finding the version.

**Blocks are 8 KiB.** With 5% of pages changed at random, blocks of 32 KiB would send 19% of the bytes, and of 128 KiB 56%. Hashes cost 0.2% in the other direction.

**The hash is GMAC**, under a key drawn for each copy. Clients choose what is in a page, and a match that they could arrange would leave a stale page in a replica. So xxHash and CRCs were out. GMAC
is in the standard library, and took 6% of the machine in the profile below. SHA-256 is usually a quarter as fast, and was not timed.

**PostgreSQL's files are read directly**, between `pg_backup_start` and `pg_backup_stop`. That gives up the server's check of page checksums, so the guard makes it (3%). One trap was
found by reading: a file's size is listed hours before it is read. That is harmless for a relation, but would cut or pad a `postgresql.auto.conf` that was replaced meanwhile. Other files are read as they are listed.

**simdb has no files that two replicas share.** Its image in memory is cut at keys that their own checksums choose, and each part is named after its first key. Its snapshot file would have been
simpler, but differs between replicas, and a source whose disk has rotted can still give what it has in memory. Where most keys change during a copy, little is reused.

**The window counts bytes on the link**, and each request has a budget at which the source cuts its answer short. Counting blocks would have let 32 MiB of requests into a thin link at the moment when blocks begin
to differ. They would all time out, and the next copy would do the same.

**Limits are shares that hosts work out**, not tokens that a copy waits for, so a frozen host stops nothing. The price is that a share which one copy can't use is wasted.

## Figures

All are of PostgreSQL 15 on a tmpfs, with every replica on one machine. But for the first two rows, they come from `cases/slow/postgres-large-copy`.

| | Cores | Result | Goal |
| --- | --- | --- | --- |
| 2 GB until the follower is healthy; median of three | 8 quiet | 1.8 s | met: `pg_basebackup` and a start took 3.1 s |
| the same with the lab's delay of 60 ms | 8 quiet | 401 MB a second | met: 200 |
| 1 GB: time; the source's and the receiver's guard at most | 8, beside three other benchmarks | 2.2, 1.6, 1.4 s; 151 and 182 MB | |
| 10 GB | the same | 8.5, 8.1, 7.9 s; 299 and 263 MB | time met; **memory missed**: 1.6 times, where the benchmark allows 1.25 |
| the primary's p99 before and during a copy of 2 GB, in ms | the same | 16 and 44; 12 and 45; 26 and 50 | **missed**: 2.7 times at the median, against 2 |
| 1 GB, interrupted half way by the loss of the receiver, of the source, or a switchover; one run each | 3 shared | 1.01 of the bytes | met |
| 1 GB, fallen off the log with 5% of the pages changed; one run | 3 shared | 0.062 of the bytes | met: 0.2 |
| 523 MB over real packets, 60 ms and 200 Mbit/s; one run | 3 shared | 24.2 s, 0.90 of the link | met: 0.8 |
| 43 MB over real packets, 100 ms and 5% lost; one run | 3 shared | 13.6 s, 0.26 of the link | within 30 s; a like shard took 66 s in 0.3 |

The memory has [since been bounded](#memory).
In the test of commits the primary shares its cores with both ends of the copy, whose source is a follower, so nothing makes the copy yield. The calm figures show a noisy machine too.

On three busy cores a copy is bound by processors, at 4 to 5 s of CPU for each GB, and loses to plain (6.2 s against 2.8). The profile there is flat. As shares of the machine: writing to the tmpfs 14%, TLS's cipher 10%,
copying in memory 9%, the hashes 6%, reading 6%, the sending socket 6%. Nothing more was tuned, since eight cores met the goal.

## Rewinds

An old primary of 1.5 GB, with a quarter of its pages written since its checkpoint, on three shared cores:

| From the replica's log, in s | Before, two runs | Without the source's `pg_wal` |
| --- | --- | --- |
| recovery and a clean stop | 1.8 | 2.3 |
| `pg_rewind`, the sync and the checks | 10.0, 9.9 | 5.4 |
| reading the log for clones again | 0.9, 0.9 | 0.9 |
| replay | 2.9, 2.7 | 3.9 |

`pg_rewind` fetches all of its source's `pg_wal`, which we then deleted. It has no option against that, so the tunnel leaves those rows out of the list of files. If a later
version lists them otherwise, they are fetched as before. The third row then went too: the start goes on with the search that the rewind has just made.

With 2 GB on eight cores, the whole return took 8.0, 8.1 and 7.0 s, against plain's 9.9, 9.4 and 8.8. At the same time on eight others, the build before took 11.5 and 12.0 s, against 10.7 and 10.1.

Replacing `pg_rewind` by a copy with reuse would be quicker at this size, and far slower at 1 TB, since it reads everything. It is used where a rewind is impossible or was interrupted.

On eight machines with real disks, 31 old primaries on each missed the 30 s. Their logs show 5 to 6 s in `syncfs` before recovery, and 6 s of `pg_rewind` when a second fault cut its source off. Ten such rewinds on
one quick disk here (`postgres-many-rewinds`, one run each) took 3.8 s at the median before and 2.3 s after, but all were back after 6.4 s both times. So that miss is not shown to be cured. Skipping the `syncfs` would need the
data to count as lost until the rewind ends, which costs a large shard its rewind after any restart.

## What went wrong

- **A copy that yielded could crawl.** It halved the speed that it had when the strain began, down to a sixteenth. A copy that had only just begun had next to none. The simulation found one at 9 KiB a second (seed 20359887), and
  a MySQL drill had copies of 74 MB take 28 s, probably for the same cause. The floor is now 32 MB a second.
- **Halving the window at each lost message** made 4 MiB take 11 s with 5% of them lost. A loss now counts only if nothing else has come meanwhile.
- **Asking the primary for its size** in the rebuild's own session hung behind a lock, and then failed every later step. A test of hung rewinds caught it before it landed.
- **A list counted as progress.** It crosses a link that loses only large packets, and each new source sent it again, so a term change never saw its copy as stalled.
- **A far replica copied across regions** though its site had another. Its agent knew only the cohort and its own cell, and now asks the primary.
- **A MySQL copy reused nothing after its receiver was killed**, since the agent took the next source, whose pages differ. It now keeps the source, and the same run reused all 56 MB that had come.

## The rules in version 0.4

The agent chooses among the replicas whose data is sound. It prefers one that keeps up with the primary, then one in the same region, then one
in the same cell, and then a follower. After a copy that failed without getting further than the one before, it takes the next best.

| If | Then |
| --- | --- |
| either end restarts, the term changes, or the source is lost | An agent orders another copy. That reads what has come, at both ends, and sends only the rest and what has changed. `cellmend history` lists both. |
| a copy of over 64 MiB is interrupted after getting further than any before | It does not count toward a back-off or a replacement. |
| nothing comes for 30 s, and the source's database does not get on with its checkpoint or clone | The copy fails. No other time limit applies. |
| the replica has followed for 30 s without the copy, or its disk is full or has failed | The part that has come is deleted. |
| either end runs version 0.3 | The copy is one stream, at 1 MiB for each round trip, and begins again if it is interrupted. |

Up to 32 MiB are on their way at once, over up to eight connections. That is 550 MB a second at a round trip of 60 ms, and 240 at 140 ms. At full speed, allow
each end's guard 300 MB of memory. The window shrinks when answers queue, on the link or at either disk.

A copy is compressed with Zstandard once the link has held it under 300 MB a second for 2 s, or if its limit is lower than that.

A copy **yields** while its source's commits, or a follower's syncs, take half as long again as before it began, and at least 1 ms more. It
halves its speed five times a second, down to a sixteenth or 32 MB a second, whichever is more. If that does not help, the copy is not the cause, and goes on at full speed for 10 s.

The limits count the bytes on the network, after compression, of reseeds, rewinds and base backups. Those that share a limit get equal parts, but a shard
with two sound replicas gets four times as much as one with more, and a shard with one gets sixteen times. A part that one can't use goes to no other.

- A copy that a term change needs has no limit and does not yield, since the shard takes no writes until it ends.
- A receiver of version 0.3 has no limit. Version 0.3 also refuses the key, so add it once the upgrade is over.
- While a replica's host does not answer, the replica keeps its last share. If it has had none, it has no limit.

## Memory

Heap profiles at the peak showed about three buffers at each end for every call under way. The receiver has the frame, the decoded answer and its own blocks. The source has its blocks, the encoded answer
and the socket's backlog. The collector then doubles that. A window counts bytes on the link, so over loopback it opened toward the 64 calls that only a far link needs, and a longer copy had more time to get there.

A copy now has 12 calls, and one more for each millisecond of its round trip. A link of 60 ms still gets all 64, and its memory was not measured.

| `postgres-large-copy` | Size | Source's and receiver's guard, MB | Seconds |
| --- | --- | --- | --- |
| before, 5 cores | 0.5 GB | 132, 141 | 2.2, 1.3 |
| | 3 GB | 166, 202 | 8.7, 4.6 |
| after, 5 cores | 0.5 GB | 122, 107 | 1.7, 1.1 |
| | 3 GB | 143, 125 | 6.3, 4.9 |
| after, 3 cores | 1 GB | 130, 106 | 4.3, 2.6, 2.7 |
| | 10 GB | 135, 123 | 21.8, 18.0, 20.5 |

The largest part that is left is the spare buffers of the eight connections, up to 19 MB at each end. One pool for a whole server was not built, since every held heartbeat would take a large buffer from it.

## On the released code

At `fb6d217b`, on 24 cores and a tmpfs, an emptied follower of 2,071 MB was healthy in 2.6 s, against 2.9 s for `pg_basebackup` and a start. At a round trip of 60 ms it took 5.4 s, which is 385 MB a second. Each is the median of three rounds.
