# Should a write wait for every follower?

## The problem

A shard stays down if a follower reboots within about 2 s of its primary's loss (cases/open/both-machines-fail-together). The rebooted disk may be an old image,
and the other follower can't know that the lost two acknowledged nothing more. [Exclusions](bugs/rebooted-follower-keeps-shard-down.md) help only once the primary has had time to tell it.

No rule can end that while the first follower's acknowledgement completes a write. So the other design changes that.

## The other design

- A write waits for every eligible follower that is not **excused**.
- Once a write has waited 25 ms, and a write quorum has it, the primary lists the late followers. Its agents write the list to the global store and to each follower's cell's store. The excuse holds as soon as one store has it.
- A follower is awaited again before any list leaves it out, and no sooner than after a second.
- A failover that lacks cover reads all of those stores, and again after its fence. A proven follower that the newest list leaves out has every acknowledged write. So has one of any k+1 such, proven or not.
- A store that has been restored has no list, and then nobody vouches.

It is in experiments/excuse/wait-for-all.patch, and `experiments/excuse/compare.sh` gives all the figures below.

## In the simulation

The time until the next write, as the median of 20 timings. "None" means that none of the 20 wrote within 20 s.

| Fault | Exclusions | Excuses |
| --- | --- | --- |
| none | 0.6 ms | 0.7 ms |
| a follower is off for a second, from 0 to 1 s before the primary is lost | **none** | 3.1 to 4.0 s |
| the same, 3 s before | 3.2 s | 3.1 s |
| both followers reboot as the primary is lost | **none** | 2.0 s |
| a follower loses power, with the global store up or down | 26 ms | 28 ms |
| the same, with the global store and both followers' cells' stores down | 26 ms | **none** |
| the same, with no agent in the primary's cell | 26 ms | **4.8 s** |
| a follower's syncs take 15 ms: slowest | 1.3 ms | 29 ms |
| a follower is 10 ms away: slowest | 1.1 ms | 40 ms |

Each design passed seeds 1 to 600. On real processes the open case passes with excuses: writes are back in 0.2 s, and none is lost.

## Under load

24 simdb shards at 2,700 writes a second for 16 s, on three cores of a crowded machine, with a dozen followers frozen for half a second each. Three runs of each, in turn.

| Figure | Exclusions | Excuses |
| --- | --- | --- |
| a write's median, ms | 12.6; 11.9; 11.4 | 17.1; 16.4; 17.0 |
| its p99, ms | 74; 216; 42 | 1,137; 1,743; 7,189 |
| requests to the global store | 126; 129; 128 | 807; 1,080; 1,746 |
| replicas' cores | 0.87; 0.81; 0.75 | 1.01; 0.92; 0.83 |
| agents' and stores' cores | 0.55; 0.50; 0.45 | 0.85; 0.89; 1.20 |

Every follower now syncs every write, where a spare took them in batches. And on busy machines lateness makes work: a late follower calls on agents and stores that are late too, while the shard's writes wait.
The patch is naive there. Both agents write each list to three stores, with two requests for each, and pack nothing. Packing would cut the requests, but a write would still wait for an agent and a store.

## The choice

Exclusions stay. Excuses cure a rare outage that loses nothing, and that an operator can end. In return they put agents and stores on the path of a write whenever any follower is late, which is common,
and a shard could no longer ride out a follower's death with its controller down.

The patch is no candidate as it is. It has had 600 seeds and no mutant. It never removes a list, a follower of 0.3 was not tried, and a list that arrives late at a store which has just been restored could hide a newer one.

A middle way was reasoned through, and not built: keep the spare excluded all the time. That covers the spare's reboot at no cost to a write, but not the other follower's, and the primary could then no longer turn to its spare within 25 ms.
