# Four ways in which a repair waited for good

## Found by

The simulation.

## How it showed, cause and fix

| How it showed | Cause | Fix |
| --- | --- | --- |
| With k=2, a primary had no write quorum and stayed, though a member in another cell would have had one (90555184, 90517050) | A follower that was cut from the primary still counted for it. One that could not confirm the primary did not count for any other | The first no longer counts after a few seconds, and the second counts for a member that it reaches (fault/sickness_faults.go) |
| A follower was reseeded again and again from a peer as far behind (90142082) | Its agent saw no other | After a copy that did not help, the members that the agent can't see get every other turn (repair/replica.go) |
| After a reopening, a hung member was never restarted (90143179) | The plan looked possible, so a failover came first, and only that found rule 6 unmet | A failover that is blocked lets the restart go first (agent/shard.go) |
| A spec was never carried out after two of its members were replaced in different cells (90018895) | Each agent knew only its own cell's replacement | It lists the others' too (agent/planner.go) |

Several seeds that seemed to break P1 were the oracle's mistake. A replica whose disk stalled during a fence is bound by that term at once, but shows it only once it is stored.
So followers were rightly parked, and a hung member was rightly left to the global lock. The oracle now asks the guard.

## Still open

[The list](../failing-seeds-0.3.txt) has 38 seeds: 34 that still failed after these fixes, of 138 that had, and 4 from later sweeps. Any change of timing reshuffles them, so some of the others have only moved.

| Kind | Seeds | What happens |
| --- | --- | --- |
| needless | 22 | Mostly, a primary is moved for a slowness that has just ended. |
| P1 | 90350751, 90579881 | An observer's host is emptied while its cell's only agent restarts. No record names an observer, so nobody replaces it before the next `apply`. |
| P1 | 90229581, 90783299 | Followers that get no large packets are restarted again and again, and their slow disks keep them loading. |
| orders | 95018490 | The first attachment of a new observer is held up in the network. The judge asks whether the observer was new when that ends, and not when it began. |
| progress | 11 | Two or three standing faults of links, disks and agents. In 90718589 each term change chooses a source that its target can't copy from. The rest have not been traced. |

## Test

`TestPrimaryWithNoWriteQuorumIsMovedToAMemberThatHasOne`, `TestReseedTurnsFromAPeerThatIsAsFarBehind`, `TestHungMemberIsRestartedForAFailoverAfterAReopening` and
`TestSpecIsCarriedOutThoughTwoOfItsMembersHaveBeenReplaced` in internal/lab/sim.
