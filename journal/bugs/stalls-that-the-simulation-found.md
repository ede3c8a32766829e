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

38 seeds still failed after these fixes. [Most have been fixed since](late-and-needless-moves.md).

## Test

`TestPrimaryWithNoWriteQuorumIsMovedToAMemberThatHasOne`, `TestReseedTurnsFromAPeerThatIsAsFarBehind`, `TestHungMemberIsRestartedForAFailoverAfterAReopening` and
`TestSpecIsCarriedOutThoughTwoOfItsMembersHaveBeenReplaced` in internal/lab/sim.
