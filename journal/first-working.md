# The first working version

Tag `first-working`, commit 73e4420a50f922471c900d85bf78e6885115bd34. It is the first commit with the demo passing, the
tests passing and a README. Its lint was not run over the whole tree, and the simulation later found liveness bugs in it.

## What it did at 1,500 replicas

It collapsed. On a quiet 32-core machine at 5,500 writes a second, three runs of wrong settings and killed primaries:

| | `first-working` | with one processor for each replica |
| --- | --- | --- |
| wrong setting, store down, p99 | 14–28 s | 0.68–0.85 s |
| killed primary, slowest outage | 6.0–6.3 s | 1.1–1.8 s |
| context switches a second | 720,000–890,000 | 350,000–400,000 |
| machine's CPU time for the run | 1,051–1,229 s | 784–797 s |

The repairs themselves took 25 to 40 ms by the agents' account. The rest was replicas waiting for a processor.

We had expected syncs to be the limit, as they were in the sizing measurements. Thread wake-ups came first
([syncs.md](syncs.md)), and only once those were halved did the disk show: 30% of the time waiting on it, and etcd's own syncs
queued behind the load's, 100 ms at the median. That limit still stands on one machine with one disk, and is absent when
the same work is spread over machines; docs/performance.md has both.

## Going up in size

The same drill file ran on 12, 48 and 96 machines of 8 cores with no change to the product for its sake, and cost grew in a
straight line. Both surprises were the checker's. It counted 19, then 37, needless failovers, which were machines shutting
their replicas down while the first machine still recorded. And given 95 histories of 96 it called P4 broken, where the
missing one held the store's revisions and the verdict should have been inconclusive.

At 120,000 packed replicas the drill's workers grew to 9.5 GB each and wedged 17 machines ([drills.md](drills.md)). The product did what
it should for dead machines, 6,474 failovers, and the run was void. With the workers fixed it passed, on 40 machines.

On 1,000 one-core machines we kept two agents in each cell, which had been ample on 8-core ones. Each then shared its core with
the network's tunnels and got about a fifth of it, while it opened 3,000 TLS connections; its lease ran out again and again. The rehearsal
on 16 such machines could not have shown that, since it scaled the fleet down with them. Sixteen agents in each cell brought the fleet up in
53 s. But 30 workers then got no routes from an agent in time, gave up, and took their replicas with them, which made 50 more give up.
[many-machines.md](many-machines.md) has the causes, and the run that passed.
