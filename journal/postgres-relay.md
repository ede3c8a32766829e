# What the PostgreSQL relay costs

The relay and the port took 27% to 48% of pgbench's throughput, against a goal of 10%. All figures are from 32-core virtual
machines, with every replica on one disk. "Plain" is Patroni's cluster: one synchronous standby and one other, with the same
checksums, and clients on TCP with no TLS. The variants were built behind switches, and ran in turn for 1 s each.

## Where the time went

A commit in plain replication is two syncs in a row and six wake-ups: backend, WAL sender, receiver, sender, backend, client.
Here it was the same two syncs and ten wake-ups: the port twice, and the primary's guard twice. Going by `select 1` below, each
costs about 60 µs on these machines, so those four are half of the 0.5 ms that a commit lost.

| Suspect | Finding |
| --- | --- |
| the port | `select 1` took 0.18 to 0.21 ms directly, and 0.29 to 0.34 through the port. TPC-B pays that seven times. |
| the guard's second copy on the primary | Not synced on the commit path: pg_wal already was the durable copy. |
| the follower's log | Already zeroed ahead, so its `fdatasync` writes no metadata. It takes the place of the receiver's own. |
| the standby's second write | Batched, but it and the second copies double the bytes that reach the disk. |
| one processor and timer slack | Not used by this engine. Forcing them on changed nothing beyond the noise, and caps the port at one core. |
| TLS | Off for clients on both sides. Only the guards use it, and it is not in the profile's top. |
| Go's scheduler | 53% of the replicas' CPU time under TPC-B, mostly in waking and parking spare threads. |

## Overlap the two syncs

The wake-ups can't be removed, but one sync can be hidden. The WAL sender sends only what is flushed, so the engine reads pg_wal
itself when inotify reports a write, and the follower syncs while the server does. The stream still says what is durable.
The guard needed no change: simdb already offers entries before its own sync.

| Median tps of three, at a load average of 40 to 70 | 1 client, one insert | 16 clients, one insert | 16 clients, TPC-B |
| --- | --- | --- | --- |
| plain | 1,569 | 13,580 | 6,386 |
| from the stream alone | 974 | 7,571 | 3,221 |
| early reads | 1,337 | 9,079 | 3,104 |
| and raw system calls in the port, a resting spare, rarer GC | 1,197 | 8,887 | 3,570 |
| the same on two processors | 1,262 | 8,759 | 3,482 |
| the same with threads in the port instead | 1,242 | 10,192 | 4,790 |

One disk gives only part of the gain: a sync took 0.17 ms alone, 0.26 ms beside another, and 0.33 ms beside two.

Reading a file that is being written has three traps. None showed in a test; all follow from how `XLogWrite` works.

- **A recycled segment** holds sound old records, and a read can overtake the write of a page after its header. Such a record
  points back more than a segment, and is refused.
- **No checksum covers a page's header**, so a torn read of one would pass. The range is read again, and must be the same.
- **The server writes whole pages**, so one may hold a record that a backend was still copying. Only its CRC-32 refuses it, as in
  PostgreSQL's own crash recovery. In 40 s of saturating TPC-B, 92,000 reads met 71 such records. Reading only up to the last
  commit left one of them in play. At that rate a wrong record passes once in some thousands of years. The stream would then
  contradict it: it is never committed, and the primary reports its log as damaged. A follower could still hold it.

A fourth trap was missed at first, and found by reading the restart path. A primary that restarts refills its log from pg_wal,
from wherever the log ends. That used to be within what the server had synced. Now it may not be:

1. The server writes a commit into a new page of a recycled segment, and the log takes it early.
2. Upkeep syncs the log. The power fails before the server's sync ends, so pg_wal keeps the old page.
3. The refill starts in the middle of that page, past the header whose address would give it away. If an old record begins at
   that offset, its checksum is sound, and the log takes it.
4. That log is the longest, so the next term copies it. The server refuses the record's back pointer, and the promotion fails.

A test that planted such a page showed steps 3 and 4. The refill now checks a record that points a segment or more back against
the log's last record. Refusing all of them, as the early reader does, would drop acknowledged commits that follow a long record.

Turning `fsync` off on the server would overlap the syncs too. It was dropped on paper: a page could reach the disk before its
WAL, and a power cut to all three machines would lose the data.

## The port

| Option | Result |
| --- | --- |
| raw system calls under Go's poller | Within the noise. |
| a thread for each direction, waiting in `ppoll` | Kept until [lanes](#lanes) replaced it. No better for one client, whose cost is waking cores, but a third better on TPC-B. |
| the same through an ordinary system call | Within the noise of that. But a waiting thread keeps its processor until the runtime's monitor takes it, so idle sessions could stall the guard. |
| `splice` | Two more system calls for a small message, and the same wake-ups. |
| clients connect to the server, or the kernel forwards for us | Not built. Each answer needs the lease and the check for abandoned commits, and a frozen guard must stop answers. |

A Go benchmark with client and server in the port's own process showed threads to be twice as slow. There the poller never leaves
its thread, which no real client allows, so that benchmark was dropped.

## The spare

The guard rouses a spare follower once it is 32 indexes behind. Here an index is a byte, so both followers synced for every
commit. A spare now rests for 50 ms, and standbys' servers are fed every 50 ms in place of 10. That halves the followers' syncs,
but its gain could not be told from the noise above.

## Lanes

With all of these the cost was 17% for one client, 28% for 16, and 34% on TPC-B, and this journal called that the floor. It was
not. The figures had come from a machine so busy that gains of 5% could not be seen. On a quiet one, a trace of every system call
in one commit (`perf record -e raw_syscalls:*`) showed 673 µs against plain replication's 463:

| Where | µs | Cause |
| --- | --- | --- |
| the port, both ways | about 70 | Each hop wakes a halted processor: 11 µs for the sender, and about 15 more until the thread runs. |
| from the server's write to the send to a follower | 148 | Three files were opened, and package `os` makes five more system calls for each, to learn that it can't be polled. |
| from the follower's read to its sync | 65 | Two more. |
| Go's scheduler | about 55 | Each goroutine made ready wakes a spare thread, and the first ordinary system call wakes the monitor. |

So segments now stay open, and a few threads carry all sessions, each with its own epoll set. A lane that is busy is awake
already. Transactions a second, the median of three 2 s runs, on 32 cores:

| | one insert, 1 client | one insert, 16 | TPC-B, 16 | `select 1`, 1 |
| --- | --- | --- | --- | --- |
| plain | 1,995 | 17,555 | 7,414 | 16,625 |
| a thread for each direction | 1,612 | 14,778 | 3,838 (5,700 in other runs) | 7,639 |
| 4 lanes that sleep at once, and cheaper opens | 1,641 | 15,528 | 6,123 | 7,801 |
| the same, spinning for 0.1 ms | 1,751 | 15,549 | 6,886 | 15,282 |
| the same, for 1 ms | 1,947 | 15,860 | 6,787 | 15,213 |

A millisecond would spend a whole core on one client's commits, so the limit is 0.2 ms. Spinning also has to stop by itself. On
8 cores beside 8 busy loops, with 32 readers, two runs gave these thousands of reads a second:

| Threads | Lanes that sleep | That spin | That spin and yield | That stop spinning when crowded (kept) |
| --- | --- | --- | --- | --- |
| 51, 57 | 30, 37 | 15, 16 | 22, 27 | 33, 35 |

Threads win there, as they do on TPC-B (1,970 against 1,530), since 64 of them get a larger share of a full machine than 4 do.
With no busy loops, lanes did 107,000 reads to their 57,000. The threads are in `experiments/port`.

| Also tried | Result |
| --- | --- |
| segments kept open | One client's insert went from about 18% below plain to 9%. |
| a 32 MiB ballast, so that the collector runs less often | About 4% on TPC-B. Kept. |
| timer slack for the runtime's monitor, as in simdb | About 5% for one client, and nothing for 16. Dropped: the server and the guard's timers would inherit the slack. |
| one processor for the guard | Not built. This engine makes blocking file calls, each of which would hold it. |
| 2 lanes on 8 cores | Saturated at 85,000 reads a second. Up to half the processors now get one. |

A review of the lanes found a last `FATAL` lost when the client wrote after the server had left, a TLS client's last bytes lost
behind a full socket, a lane that spun on a hang-up with one processor, and a lane that could block behind the server's log and
so block a fence. It also found that a segment kept open could be synced and acknowledged after it had been removed.

## What is left

The cost against plain replication, in three alternating runs of each commit on a machine that ran nothing else
([the method](../docs/performance.md)). The new one also [covers every sequence](postgres-sequences.md), which takes back the gain on a returned `serial`.

| Load | Clients | `3975000`, % | `74b86dc`, % |
| --- | --- | --- | --- |
| one insert | 1 | 17, 9, 18 | 7, 5, 3 |
| one insert | 16 | 16, 17, 17 | 9, 8, 10 |
| insert returning a `serial` | 16 | 18, 19, 18 | 20, 19, 21 |
| TPC-B-like | 1 | 26, 27, 28 | 14, 16, 23 |
| TPC-B-like | 16 | 28, 32, 31 | 12, 14, 14 |
| one read | 1 | 37, 38, 39 | 18, 18, 20 |
| one read | 16 | 52, 54, 52 | 36, 37, 35 |

Each statement still crosses the port twice, at 10 to 45 µs a time, and a statement over loopback takes only 60 to 160.
Across a real network each costs a round trip anyway, so the share should be smaller; that was not measured.

[postgres-hops.md](postgres-hops.md) goes on from here. Not tried: direct I/O for the log, streaming to followers with no request, and reading an answer on the goroutine that waits for
it, which would save two of the scheduler's wake-ups.

## The rules in full

This is the detail behind [the manual](../docs/postgres.md), as of version 0.4.

### How it works

The engine keeps its own copy of the WAL. That copy is the replica's log: guards send it to each other, and a follower
acknowledges once it is synced there. A position is an LSN, and each promotion opens a timeline. A term change that keeps the primary leaves its
server running, and its sessions wait for the new term's write quorum. A standby's sessions end when it is promoted, so none of them can write.

| Role | The engine is | So |
| --- | --- | --- |
| primary | the server's only synchronous standby | a commit returns only once the guard has a write quorum for it. With the guard dead or fenced, none does. |
| standby | the server's only source of WAL | it replays only what has a write quorum. Its server can be down while the replica goes on acknowledging. |
| both | the database port; the server listens only on a private socket | the guard decides who is let in, and when they hear an answer. |

A primary's engine reads each commit from `pg_wal` as it is written, so that a follower syncs it while the server does. A standby's
server is fed at once, but on average no more often than every 50 ms. One that has no client is fed every 0.5 s, while that leaves it under 128 KiB behind.
A login, a commit with `remote_apply`, a change of roles or databases, `status` or a term change ends that wait at once.

The server always starts as a standby, and dies with its guard. The settings that safety rests on are fixed.

### What a client can rely on

No acknowledged commit is lost, and no read shows one that is later lost. Plain synchronous replication falls short of
that in four ways, which are closed:

- **A commit that stops waiting** is shown to everyone, and may be reported as a success. That follows a cancel request,
  `pg_cancel_backend`, `pg_terminate_backend`, a `statement_timeout` in a procedure, or the postmaster's death. Here no session
  then hears anything until that commit has a write quorum.
- **Logical decoding** gives out what no standby has, in a stream or through `pg_logical_slot_peek_changes` and its kin. Here it waits for a write quorum.
- **Some commits do not wait at all:** a subscription's, and those of a role or database with `synchronous_commit` off. Here they do.
  Whatever lets a commit, or a replication origin's move, show with no write quorum, the port holds every answer until it has one. A session that had the setting off [was once exempt](bugs/asynchronous-session-loses-its-commit.md).
  Each such commit can cost the other sessions a commit's wait.
- **A restarted primary** shows commits that no standby has. Here it takes no client until a confirmed primary has committed
  all of its WAL, or it has been rewound.

**A read on a primary misses no acknowledged write**, even if its machine has been paused. Its answer waits until a write quorum has confirmed the term since the request came,
which takes a round trip to the nearest follower that counts. A group can give that up with `reads: lease`.

| Answer | By default | With `reads: lease` |
| --- | --- | --- |
| `BEGIN`; and inside a transaction block `SET` or `SAVEPOINT` | at once | at once |
| rows, an empty result, a count of rows in a block, an error, or the end of a transaction that only read | a round trip | at once |
| the commit of a write | its own round trip serves | the same |
| the commit of a write that changed nothing, the rollback of a write, or a notice | a round trip | a round trip |

A write that changed rows in a block [once did not wait](bugs/deposed-primary-counts-rows.md). The port knows a write by its command's tag. Under `reads: lease`, a `SELECT` whose function or `WITH` clause finds nothing to change counts as a read.

A primary also holds a lease from its followers, and drops its clients about 2 s after that runs out. A failover waits
for the lease's end, which takes up to 1 s, unless the old primary has answered or its host has seen it exit. A silent primary's lease is over before its failover begins.

**A read on a standby can be stale**, and its sessions stay open when it is cut off. The gateway bounds that.
With `synchronous_commit = remote_apply`, for a session, role, database or server, a commit also waits until the followers of some write quorum show it, which takes about 0.3 s. It waits for as long as their replay is held up.
