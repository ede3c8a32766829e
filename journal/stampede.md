# The stampede at its real size: not met

The goal: 3,000 failovers that waited for the global store all take writes within 1.5 s of its return, and a wrong setting is meanwhile repaired in twice its usual time.

    cellmend drill drills/stampede.yaml --size one-machine --length 34s --client-cores 4

That is 3,300 shards and 11,000 packed replicas, with 8 agents and 15 store members, on one machine of 32 cores. Each figure is one run.

## What it is made of

| On a tmpfs | `395d530c` | With fewer requests |
| --- | --- | --- |
| the last shard takes a write, ms | 3,984 | 4,182 |
| a wrong setting meanwhile: median and slowest of 350, ms | 45; 1,527 | 84; 2,367 |
| the same, before the outage | 2.7; 57 | 2.9; 73 |
| requests to the global store, in the whole run | 1,778 | 1,828 |
| their p99, ms | 102 | 21 |
| attempts at a lock | 3,073 | 3,008 |

**The store is not the limit.** We had expected to batch its transactions, but they are batched already: 3,000 locks and 3,000 commits take under 1,900 requests, probes included.

**The processors are.** All 28 of the fleet's are full for the four seconds.

| Cores in use | Agents | Hosts, with their replicas | Stores | The drill |
| --- | --- | --- | --- | --- |
| calm | 2 to 4 | 12 | 0.5 | 2 |
| waiting for the store | 5 to 9 | 7 | 0.3 | 3 |
| the failovers | 8 to 11 | 10 to 16 | 4 | 4 |

So a failover costs about 35 ms of a processor, the fleet's routine work included. For 1.5 s it would have to cost 14, and the calm fleet alone uses 7 of those.
A profile at a tenth of the size is flat: no function of ours has a tenth of any process. Requests, the Go runtime and the kernel share the rest.

## What was tried

`TestDeferredFailoversCostFewRequests` counts requests in the simulation.

| Change | Gain by itself |
| --- | --- |
| A fenced replica reports a term change's outcome, and not each step | 39.5 requests a failover became 30.9. Watches fell from 18 to 8.7 |
| An agent keeps each shard's line of agents | That had been 2.5% of its profile. Not timed |
| It yields while it judges all its shards again | Not timed |
| A deferred failover waits for every member that answered before | 174 that left the old primary out became 22 |
| 6 failovers at once in each agent, not 128 | At a tenth of the size, the last commit came after 3.3 s, not 2.4, and other repairs were no quicker. Not kept |

The first four are the second column above. **Together they gained no time that one run could show.**

One message for all of a machine's fences was not built. It could only help packed replicas: real ones are processes, each with its own connection.

## On a disk

The drill now starts on a disk, in 29 s. In that run the fleet did not recover: for over a minute after the store's return, hosts used 19 cores with next to no load, and 27 failovers never came.

We have no profile of that run. But the simulation showed a loop that would explain it. With every disk slow, an idle shard made 40 requests a second, against 7. Each member also tried two database
ports and its own disk about once a second, for as long as the slowness lasted. On a shared disk, such probes keep it slow.

A member whose own sync is slow now rests twenty times that long between probes, up to 5 s, and sends no runs of them.
A primary still times its own disk as often as before: when it rested too, it was called slow for up to 5 s after its disk had recovered. Probes of links fell from 22.5 a second to 2.2.
An agent's recheck still has everything measured at once, so no primary is moved on an older figure than before.

**The drill has not been run at full size since.** Nor has it with the present limit of 32 deferred failovers at once in each agent, which is meant to shorten the queue behind which other repairs wait.

## With fewer probes, and 32 at once

One run each at `2a784e4`, on 32 quiet cores. Every promise held in both.

| Data on | All take writes, ms after the store's first | The slowest wrong setting meanwhile | Needless term changes |
| --- | --- | --- | --- |
| a tmpfs | 3,740 | 1,409 | 0 |
| a disk | 17,591 | 5,047 | 43 |

## The needless term changes

**A wrong guess found a real fault.** We took the 43 for moves off the shared disk, and simulated one: 30 runs of 20 shards, whose syncs all swing together between nothing and about 1.5 s.
A primary that had waited 2 s for its disk was compared with followers whose own probes were 0.3 s old and still under way, or had not begun.

| Change | Shards moved, of 600 |
| --- | --- |
| a longer wait outlasts its reason by up to 2 s (not measured alone) | 17 |
| 2 s more if every other member's disk is slow too; 0.3 s more for a stall that no write showed | 2 |
| 1 s in place of that 0.3 | 1 |

The last was moved as slow, not as stalled, so the rule now covers both. `TestADiskThatAllMembersShareMovesNoPrimary` keeps that run and two others.
A busy primary whose disk alone stalls is moved as soon as before: `sick-primary` had 1.1 and 1.3 s.

**The drill's own are of another kind.** On a disk and 32 quiet cores, in turn:

| Build | All take writes, ms | Needless term changes |
| --- | --- | --- |
| `db59147b` | 21,180; 19,425; 17,829 | 7; 22; 0 |
| `14fdb1db`, with the changes above | 19,069; 18,815; 18,878 | 0; 0; 0 |

No record in any of these runs was for a slow or stalled disk. The only causes were `primary-restarted` and `primary-not-leading`. So the changes do not explain the three zeros, and **this is not shown to be fixed**.
The one needless change that we have a log of, on two full cores, renewed the term of a new primary that had not taken its announcement for seconds. Failovers on the simulated shared disk did not show that.

## The window for failovers

Agents begin up to 256 failovers at once. It had been 64, with 128 running, and the wider window was suspected of making full machines worse.
A cell with all 400 primaries of a packed fleet was cut off for 11 s, on three full cores with one agent in each cell. The two ran in turn.

| Window | Median outage, s | Slowest, s |
| --- | --- | --- |
| 64, with 128 running | 6.2; 9.9; 6.4 | 13.6; 14.0; 13.7 |
| 256 | 8.1; 7.8; 6.0 | 10.8; 12.6; 12.4 |
| 64, with 64 running, in an earlier series | 7.1; 8.9; 4.2 | 12.0; 9.8; 12.0 |
| 256, in that series | 8.1; 8.8; 5.9 | 13.6; 12.8; 14.0 |

The differences are within the noise, and in the simulation the first two were within 0.3 s. Failovers take 0.5 to 1 s each, and the time passes before the lock, while the processors are full.
256 stays, since failovers that only wait for a far cell or a promotion then don't queue. `sim/windows_test.go` tests it, and the windows for deferred failovers and placements.

## A long outage

Both runs had two shared cores, which were full throughout, so they say little of speed. P2 to P5 held, and memory grew by 1% from the middle third to the last.

| Shards; outage | All take writes | Needless | P1 |
| --- | --- | --- | --- |
| 200; 20 minutes | 18.0 s | 1 | broken: at least 328 of 3,855 repairs |
| 60; 13 minutes | 10.8 s | 0 | broken: at least 14 of 3,929 |

The drill runs a parked replica's clock whenever it gets no answer from it within 0.5 s. Over many minutes on full cores, those moments add up to 30 s.
