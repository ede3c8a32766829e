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
