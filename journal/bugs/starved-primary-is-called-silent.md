# Needless term changes on a sick machine

## Found by

The drill `postgres-sick-machines`, with 28 to 48 on 32 cores. A model traced those of a smaller form: three hosts with one core and 24 replicas each, of which one lost 50 or 60% of its time.
Two runs of it had 5 and 7. That those on 32 cores were of the same kinds is an inference.

## The causes

- **A starved primary was moved to a machine that was full.** Ten of the twelve were for silence. In all seven that were logged, the guard was runnable and got about 12 ms of each second, and the agents waited out their 5 s for it.
  That wait grows if the followers have slowed their timers. These had not, though their machines had no idle time, for which the drain had just refused them.
- **Followers that kept breaking looked unrepaired.** Two were renewals. The drill breaks each follower every few seconds, and their cells mended each break. A slow shard is looked at seldom, and each look found neither at work.
- **A host's answer was given 25 ms.** This was found by reading, and shown in the simulation. An agent asked the host while the primary was still in doubt, but took no note of how long that took.
  The agents that were later in line did not ask ahead at all. Any one of them that had no answer in time deposed a primary which the others were sparing.
- **Separate silences were added up.** This too was found by reading. The account of a silence ended only after 2 s with no question to the host, so a primary that answered in between used up its 5 s all the same.

## The fixes

- If every follower's machine was busy, a primary that waited for a processor got the 15 s that a follower does. **That was taken out again.** It showed no gain, and kept those that were deposed anyway down for 10 s more.
  It did the same to one that spins on a short machine, or hangs in a crowded node.
- The wait before a renewal starts again whenever the primary has committed something.
- Every agent that hears of the doubt asks the host. If that has answered since, it is waited for twice as long as it then took.
- The account starts again when a follower hears the primary.

A primary that has exited, is stopped or has lost its machine is deposed as soon as before, unless its host is slow to answer.

## What is left

**The smaller drill still fails, and has about as many needless term changes as before.** Each row is one run of 75 s with 60% taken, on six cores of a shared machine. P1 broke in all, and no write was lost.
Other changes came in between the rows.

| Build | Needless | Silent, on the sick machine | Silent, on one that was only full | Others | Writes a second before the theft, of 600 |
| --- | --- | --- | --- | --- | --- |
| before | 7 | 7 | 0 | 0 | 319 |
| the first three fixes | 5 | 4 | 0 | 1 | 257 |
| and a head start | 7 | 2 | 4 | 1 | 281 |
| and no inspections | 8 | 4 | 3 | 1 | 152 |
| all four fixes | 8 | 3 | 3 | 2 | 162 |

One silent failover of the fourth row was given up, and finished as another. Shorter runs with the first three fixes had 5 and 2.

- **That fleet is overloaded before any machine is sick**, as the one on 32 cores was. No machine has room for a drain, so the sick one keeps more work than it can do. The drill was left as it is, since a lighter load would be less strict.
- Primaries that were still deposed there had been silent for 11 to 15 s, with up to 220 ms of a processor. They were down for their clients all that time. A profile of their guards showed no one cost: handshakes, logins and the usual rounds each took a quarter or less.
- Some guards were asleep when their hosts looked, though silent for over a second. They were [waiting for a fork](guard-waits-for-a-fork.md).

Two designs lost, and are in `experiments/starved`. With **a head start**, the host lets an accused guard go first for a second. It probably starved its neighbours in turn.
With **no inspections**, agents leave a starved primary's followers alone, so that those make no new connections. The handshakes' share did not fall.

## Tests

In internal/lab/sim, `TestSilencesOfAStarvedPrimaryAreNotAddedUp`, `TestTermIsNotRenewedForFollowersThatTheirCellsKeepRepairing` and `TestStarvedPrimaryStaysThoughItsHostAnswersLate`. Each failed without its fix.
