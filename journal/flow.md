# Judging a replica by what it gets done

Version 0.1 reported flags. A primary whose disk took 1.5 s a sync, or that lost a fifth of its packets, had every flag right. The
guard now measures outcomes, for any engine (docs/engines.md). Figures here are from a shared machine, and show only the order of things.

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
