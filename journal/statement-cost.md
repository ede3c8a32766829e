# What a statement costs

Clients of 0.3 got 0.25 to 0.37 of plain synchronous replication's throughput, and 0.05 to 0.14 with 2 ms between cells. Every statement, even `BEGIN`, waited for
[a follower's word](bugs/paused-machine-reads-stale.md). Taking out one layer at a time had shown that this was 200 of a read's 230 extra µs, and 1,050 of TPC-B's 1,820.

Figures are for PostgreSQL 18 on a tmpfs, with 16 clients. Unless a table says otherwise, everything shared four cores of a crowded virtual machine, where plain reads ran at anything from 10,000 to 66,000 a second.
Each share is the median of three turns of 1 or 2 s, beside plain's. Differences under about 0.1 mean nothing there, so wake-ups were the better guide.

## The roofline

These are estimates, from a quiet machine's costs: a TCP message that wakes nobody takes 6.5 µs, waking a process 25 µs, and a small system call about 1 µs. A plain read takes 82 µs of CPU, and TPC-B 989.
With the cores full, the share is plain's CPU over ours.

| Step | It can't do without | µs |
| --- | --- | --- |
| a statement's hop | two reads, two writes, a look at the server's log, and two to four at its memory. A busy loop is awake | 20 |
| a round | two messages and two wake-ups, shared by about four reads | 65 |
| a commit's relay | the stream, the early read, a batch, a fetch, the acknowledgement and two writes of the log, with four wake-ups, shared by about three commits; and the spare follower's batches | 60 |

| Load | Floor, µs | Share at best | With 2 ms between cells |
| --- | --- | --- | --- |
| a confirmed read | 82 + 20 + 16 | 0.69 | one and a half round trips, since one round runs at a time |
| a read on the lease | 82 + 20 | 0.80 | the same |
| TPC-B, confirmed | 989 + 7 × 20 + 65 + 60 | 0.79 | two to two and a half round trips for plain's one: 0.55 to 0.65 |
| TPC-B on the lease | 989 + 7 × 20 + 60 | 0.83 | one round trip, as plain |

So 0.9 for reads on the lease is above the floor of any design with a hop, while the cores are full. A lone insert with syncs of S and a round trip of R takes plain 2S + R, and a shard S + R, each with its work on top.

## Where the mode lives

| Option | Verdict |
| --- | --- |
| In the spec, which agents pass on with each status request, as for `failover-after` | Not built. A simdb follower that restarts would forget that it had promised a lease, and a term change that read a newer spec would not wait for one. |
| **In the record's policy** | The primary, its followers and the next term change agree by construction, with every store down. `apply --wait`, restores and `status` needed almost nothing. A change costs a term change that keeps the primary. |

A second machine's clock could back the lease with no round trip. The gateway would stamp each request, and the port would compare that clock's advance with its own. It was not built, for want of time.
It would protect only a gateway's clients, and only where the gateway is on another machine.

## Fewer confirmations

| Change | What it gains by itself |
| --- | --- |
| Provisional answers need only the lease | Five of TPC-B's seven rounds. A prototype of this alone took TPC-B from 0.30 to 0.44, and at 2 ms from 0.14 to 0.47. |
| The commit of a later entry confirms a request | The sixth, and a lone write's only one. That is a count; it was not timed alone. |
| A round asks the quickest k followers | Half of a round's messages. With the rest, followers' guards went from 30 µs a read to 6. |
| An answer that waits only for a round has no goroutine | Not timed alone. With the rest, the primary's guard went from 84 µs a read to 41. |
| A round starts with the request only if the last request of its sort was a read | Keeps a read's round beside the server's work, as before, while a write starts none. Not timed alone. |

The commit's rule is no new kind of proof. An entry that joins the log after a request travels in a batch whose round number is at least that request's.
The simulation's clients apply the same function to their reads, and a mutant that takes an earlier entry's commit gives a stale read in seed 457.

The first version missed notices: the port did not show them to the code that follows transactions. For about twenty minutes on main, under `reads: lease`, a procedure's notice after its `COMMIT` needed only the lease.
`TestADeposedPrimaryGivesOnlyTheAnswersThatItsModeAllows` found that before the default mode relied on it.

## Fewer threads

I had planned a connection of its own for rounds, read by the event loop. I did not build it. The lab's delays and drops act on calls, so it would have needed a second path beside them.
The profile also showed something simpler: a hand-off between goroutines is dear only while the runtime has an idle processor, for which it then wakes a thread.

| The runtime's processors, and the event loop | Primary's guard: wake-ups for a TPC-B, in two sittings | Followers' guards |
| --- | --- | --- |
| four, and a thread for the loop | 22.8; 13.0 | 19.5; 11.1 |
| one, which the loop shares | 11.8; 6.9 | 10.4; 4.8 |
| one, and one more for a busy loop, which gives it up as it sleeps | 10.6; 11.6 | 7.7; 8.8 |
| the same, but the loop keeps it | 9.8; 8.3 | 9.3; 7.4 |

One shared thread is cheapest, but it would be the limit on eight cores. So a loop shares the process's thread until it is busy and the runtime has a processor to spare, and then keeps that through short sleeps.
A process gets its second processor at half a core of load, where it used to get it at 0.15. That gave 5.5 and 2.3 wake-ups, in a quieter minute.

The first such loop never stopped: its sleep swallowed the edge-triggered event that ends it.

## A quiet shard

An idle primary asked both followers for a lease four times a second, and looked for a bulk load forty times. A fetch already carries the follower's promise and names the answer before it, so the lease is now counted from that answer.
A primary with requests but no writes still asks every 250 ms. One with no requests has the heartbeats of any idle shard, so its silence is found up to 0.35 s later than before, as docs/configuration.md has always allowed.
The look for bulk loads sleeps until the server is 512 KB ahead of the write quorum.

A log now makes its spare segment only near the end of the present one, or while it grows by 256 KB between two looks. That saves 16 MB for each quiet replica.

## Bulk loads

A record was summed up to four times in each guard, with an allocation each time. It is now summed where it enters a process, or is read from a file.
The relay keeps its buffer, a standby's feed is not copied, and the early reader rests during a load. Those three together took the guards from 30 to 25 ms of CPU for each MB, and changed the rate by nothing that I could measure.

What is left is spread thin. In the primary's guard, reading the log for followers takes 14%, sockets 11%, writing the log 9%, copying 8%, collecting garbage 6% and encryption 5%. A load keeps about 0.3 of plain's rate on four full cores.
Each replica writes every byte twice, to its log and to its server's WAL, and only a shared file would end that.

## Where it ended

| Share of plain at the port | Before | Confirmed, each sitting | Goal | On the lease, each sitting | Goal |
| --- | --- | --- | --- | --- | --- |
| reads | 0.18 | 0.48, 0.47, **0.27, 0.27** | 0.5 | 1.04, 0.69, **0.49, 0.57** | 0.8 |
| TPC-B | 0.28 | 0.55, 0.45, **0.36, 0.47** | 0.55 | 0.60, 0.50, **0.51, 0.47** | 0.7 |
| reads at 2 ms | | 0.09, **0.09** | | 0.51, **0.58** | 0.9 |
| TPC-B at 2 ms | | 0.57, **0.50** | 0.5 | 0.69, **0.57** | 0.7 |

The bold figures are from `cases/slow/postgres-throughput` on the final code, with four threads in pgbench. The others are from earlier builds, with two threads. I did not separate the two causes of the gap.
The column for before is one sitting of that benchmark, and was not run in turn with the rest.
The gateway kept 0.68 to 1.1 of the port's rate, except for reads on the lease, where it kept 0.43 to 0.56.
With 2 ms between cells, and each `fdatasync` held 1 ms by strace, a lone insert took 0.76, 0.75 and 0.61 of plain's time. The goal was 0.85. strace's own stops make such a sync longer than 1 ms, which favours the shard.

So on these cores most goals are missed. A confirmed read took 224 µs of CPU against plain's 78: 64 in the guard, 11 in its followers, and 72 more in the client and the server themselves. Less than three of the four cores were busy.
My reading is that each process now sleeps between messages, and that waking an idle core is several times dearer on this machine than the roofline allows.
In a profile of the primary's guard under TPC-B, clients' and backends' sockets took 33%, the commit gate's checks 11%, fetches 16%, the stream 6% and the early reader 5%.

## Overlapping rounds, and a quiet machine

Rounds now overlap where the followers are a millisecond or more away, and [so do fetches](far-log.md).

| Change | What it gains by itself |
| --- | --- |
| Up to eight rounds at once on a long link | Sixteen readers at 20 ms went from 377 a second to 699, which is one round trip each. At 2 ms they went from 3,100 to 5,400, and a read costs the guard 210 µs where it cost 130. |
| Several fetches at once | Sixteen inserters at 20 ms went from 402 a second to 620. |
| The next round begins while the last one's answers are written | Reads went from 17,645, 17,882 and 17,687 a second to 17,887, 18,497 and 18,448. I had expected far more. Followers' guards take 18 µs a read, where they took 12 to 16. |
| No zeros for a spare segment during a bulk load | They were 6% to 7% of each guard's profile. It was not timed alone. |
| Backends under `SCHED_BATCH`, or guards ten steps of niceness ahead | Tried by hand on crowded cores, and not kept. The first gained nothing. The second gained up to a third, and nothing in two turns of six, and needs a privilege. |

These are from `cases/slow/postgres-throughput`, with PostgreSQL 15 on a tmpfs and eight cores of a quiet machine, in turns of 3 s beside plain. Every run is listed.
The two columns are from different sittings, and the bulk loads of the second had smaller tables beside them. The lab's slow disk took 2 ms at the older commit.

| Share of plain at the port | Commit `395d530c` | Now | Goal |
| --- | --- | --- | --- |
| reads | 0.38; 0.48; 0.41 | 0.46; 0.47; 0.48 | 0.5 |
| reads, on the lease | 0.63; 0.76; 0.72 | 0.79; 0.75; 0.76 | 0.8 |
| TPC-B | 0.53; 0.46; 0.47 | 0.45; 0.47; 0.45 | 0.55 |
| TPC-B, on the lease | 0.50; 0.53; 0.52 | 0.44; 0.44; 0.52 | 0.7 |
| reads at 2 ms | 0.07; 0.07; 0.08 | 0.14; 0.13; 0.13 | |
| reads at 2 ms, on the lease | 0.81; 0.73; 0.76 | 0.78; 0.75; 0.79 | 0.9 |
| TPC-B at 2 ms | 0.53; 0.42; 0.41 | **0.51; 0.57; 0.53** | 0.5 |
| TPC-B at 2 ms, on the lease | 0.58; 0.53; 0.62 | 0.61; 0.63; 0.69 | 0.7 |
| bulk loads | 0.68; 0.52; 0.51 | 0.66; 0.66; 0.59 | |
| bulk loads at 2 ms | 0.46; 0.47; 0.44 | 0.38; 0.69; 0.69 | |
| a lone insert's time, at 2 ms with syncs of 1 ms | not comparable | 0.91; 0.88; 0.90 | 0.85 at most |

Only the bold goal is met. TPC-B with no distance may be a little worse: in a sitting in turn with the older commit, an earlier build of mine had 0.45, 0.45 and 0.51, and on the lease 0.50, 0.48 and 0.54.

### What the misses are made of

| µs of CPU, in a middling run | Plain, in all | Client and servers | Primary's guard | Followers' guards | Share, if only CPU counted |
| --- | --- | --- | --- | --- | --- |
| a read on the lease | 157 | 149 | 61 | 1 | 0.74 |
| a confirmed read | 163 | 176 | 111 | 18 | 0.53 |
| TPC-B on the lease | 1,447 | 1,334 | 898 | 248 | 0.58 |
| TPC-B, confirmed | 1,401 | 1,395 | 1,021 | 258 | 0.52 |

The roofline above gave a hop 20 µs beside a plain read of 82. Here a plain read takes twice that, and the hop three times. In a profile of the guard under confirmed reads, on crowded cores,
70% was in system calls. Writes to clients and backends took 37%, most of it in waking the reader. The commit gate's checks took 11%, asking the follower 9%, and reading sockets 6%.
Under TPC-B the event loop took 48%, serving fetches 16%, the stream 6%, the early reader 6% and rounds 8%. No function of the guard's own took 1% by itself.

So seven hops are 430 of a TPC-B's 900 µs in the guard. At 0.7 all the guards together could have about 730, which leaves 300 for a commit's path that takes 720.
I see no way there while each statement crosses the guard twice, and the prototype with no hop reached only 0.76.

A traced lone insert took 4.4 ms. Of that, 3.3 was the link and the follower's sync as the lab makes them, 0.4 the server, and the rest about ten wake-ups. The server's own sync was wholly hidden.

## Loads of small rows

An insert of 1.5 million small rows took 2.6 to 3.1 s on a shard whose three replicas shared three cores, and 0.6 to 0.9 s on a lone plain server. The guards' largest cost was the walking of WAL records, each of which
is looked at several times, with a cursor that steps over page headers. A record that lies within one page is now read in place. In three loads with each build, the three guards together took
3.7, 3.5 and 3.8 s of CPU before, and 2.8, 3.3 and 2.8 s after. The insert then took 2.3 to 2.9 s.
