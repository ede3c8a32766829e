# Judging a replica by what it gets done

Version 0.1 reported flags. A primary whose disk took 1.5 s a sync, or that lost a fifth of its packets, had every flag right. The
guard now measures outcomes, for any engine, as [listed below](#what-the-guard-measures). Figures here are from a shared machine, and show only the order of things.

## What "slow" means

| Rule | Outcome |
| --- | --- |
| the mean of the last few commits | Reasoned out, not built. Under loss most commits are quick and a few take a retransmission, so a mean by count stays low while clients mostly wait. One hiccup also trips it. |
| a debt that slow commits add to, 500 ms each at most, and that all other time pays off | Built first. It missed 20% loss with pauses between writes (`simulate --oracle`, seed 1388), since idle time forgave as fast as quick commits. |
| the same, with idle time counting a quarter, and cleared by 32 quick commits over a second | At 8 writes a second, a primary was still slow 3 s after its fault had ended, and was moved (seed 174). |
| the same, with 16 | Kept. At 5 writes a second it still takes 2.5 s to clear, so the measurements fall by themselves: see below. |

With real packets, 20% loss showed as slow after about 3 s, with links of 130 to 800 ms beside 0 ms between the followers. With each
`fsync` of a PostgreSQL primary delayed by 400 ms, it took under 2 s.

The allowance for distance was first the best round trip of the term. A delay that began just before a promotion then passed for
distance (seed 673). It is now the best that the process has had with that member, in any role. A process that has only ever known a
bad link still takes it for a long one. So did any after ten minutes, [until 0.3](bugs/old-bad-link-passes-for-distance.md).

With three followers racing for each acknowledgement, 20% loss slows few enough commits to stay under the line (seed 4533).

## Slowness that has ended

The commonest failure in chaos drills was a primary moved 1 to 2.4 s after its fault had ended, on means that were still falling. Now a primary's sync time is no more than
its last four samples, and one quick sample is followed at once by the rest. A follower's is not flattered so. Just before a move, the agent has every member measure again.

A link can't be judged so, since most probes on a lossy one are quick. Ten quick probes in a row, 100 ms apart, used to clear a link, and with a fifth of the packets lost that happened
about once in a hundred tries (seeds 28209 and 39451). Now a quick probe on a slow link is followed at once by another, until 32 have passed or one is slow. A sound link clears in
milliseconds, and on a lossy one each run ends with a loss. Even so, the means of two equally lossy links often differed by four times (seed 5064), so such a link reports its worst wait, which fades slowly.

Quick samples also took away a slow disk's allowance while a write from the slow time was still under way, which then looked like a stall (seeds 4243 and 5477). A write now keeps the allowance that it began under.

A sick primary took 3.6 to 5 s to move, and we expected to find that in the guard's thresholds. But its first inspection came before any link had been measured, found only the report `slow`, and slept
out that report's 2 s. Looking again sooner brought a slow disk to 2.0 s, loss to 2.7 s, and a slow link to 3.0 s.

## Wrong guesses

- A long commit was at first slow at 1.6 s and stalled at 2 s, so every partition began as slowness. It is now slow only if its bytes
  are moving. The end of a cut-off also restarts the clock, or the outage would stand in the mean just when the link is sound again.
- "Was this process paused?" was asked by comparing two readings of the clock. In the simulation, where the clock stands still, it
  worked. On a real clock it was always true, and a closed port was never reported. The port's test now has a clock that ticks.

Every follower at first tried the primary's port, which was part of why an idle replica cost more than in 0.1. A port that one follower
can open is no fault, so now only one tries until it fails.

## Reverted machines

The first idea was for a primary to notice a follower's position falling. A late copy of an old fetch looks just the same. So
the evidence goes to its subject, which compares it with counts that never fall within a process, and no ordering of messages can
raise a false alarm. Positions are not enough for a reverted primary: its clients refill its log before any follower reconnects, and
that follower's position would then acknowledge entries that it has never seen. So the primary numbers its answers too.

## What the guard measures

An engine reports no latency. The guard works these out, and leaves out time in which its own process was paused.

| In the status | When |
| --- | --- |
| a primary is slow | For about a second, commits or syncs took over 100 ms. Commits are also allowed three of the best round trips that it has had. |
| a primary is silent | An answer is 1.05 s overdue, and a last probe on a new connection has failed. A follower starts to probe once an answer is 50 ms late, or another follower or a client finds one so. |
| a primary's disk is stalled | A write to its log has taken 1.05 s. Any other write to a replica's disk is allowed 2 s. |
| a primary misses a follower | Its next fetch is a third of a second overdue. One that has lately been late is allowed longer, up to 1.9 s. |
| a primary is stalled | A write or a read waits, and no byte has moved toward it for 2 s. |
| a follower is stalled | It has entries to fetch or to apply, or a copy to take, and that has not moved for 2 s. |
| the primary's port is closed | Four new connections to it in a row failed, while replication went on. One follower tries every 2 s, and the others join in when it fails. |
| the primary is troubled | The primary has told its followers that it is slow or stalled, or that its disk, database or settings are wrong. |

While the primary is troubled or its port is closed, the members time their own disks and their links to each other, with probes as
large as a recent batch. They measure again just before the primary is moved. A primary's disk counts as cured after four quick syncs
in a row, and a link after 32 quick probes. An idle primary syncs one byte about every 2 s.

These times are for the default [`failover-after`](../docs/configuration.md#choosing-failover-after). A silence takes five round trips longer, and
the 2 s grow to 3.4 s at round trips of half a second. On a disk that is always slow they grow to five of its syncs, and 10 s at most.

A follower asks for what its link carries in about 250 ms, or 1.5 s on a long one, in up to 32 fetches of 16 KiB to 1 MiB each. Large ones have connections of their own. A link
slower than about 64 kbit/s looks stalled. The parts of an entry survive a lost connection and a term change. [Whole copies](../docs/copies.md) have their own page.
