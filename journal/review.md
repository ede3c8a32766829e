# A second reading of the safety core

The guard, the term change, the stores' locks, the host, `simdb` and the client were read rule by rule against
[the protocol](../docs/protocol.md). A suspect counted only once a test failed on it. The automatic path gave one bug. The
other nine were in what an operator orders, which is what a million seeds had never generated.

## Counterexamples

| What happened | Found by | Fix | Test |
| --- | --- | --- | --- |
| **A waiver lost more than it named.** A waived replica counted as a proven answer, so waiving the primary covered every write quorum. Of five members, two were waived, and the fence went on with the first two answers. The third was alive, and alone had the last acknowledged write. | reading; then 1 seed in 12,000 | A waived replica counts as an unproven answer, so the rest of each write quorum must still answer. | `TestWaiverStillWaitsForTheReplicasThatItDoesNotName` |
| **A waiver gave up a replica that had come back** while the operator read the warning, or that was only slow. | reading | The command asks again, and drops from the waiver those that answer with their data. | `TestWaiverSparesAReplicaThatHasComeBack` |
| **No way out after a restore.** Rule 6 waited for replicas that an inspection did not name. `--accept-data-loss` said that nothing needed waiving, and the failover stayed blocked. | reading; then 8 seeds in 6,000 failed to recover, and the five that we read had this cause | An inspection applies rule 6 too. | `TestWaiverNamesTheReplicasThatAReopenedStoreWaitsFor` |
| **The waiver removed the replicas that it needed.** An empty member, and after a restore an empty replacement, were offered for waiving although they answered. No write quorum was left, however many were replaced. | 2 seeds in 12,000 | They are named only if waiving the silent ones would not do. | `TestWaiverKeepsAnEmptyReplicaThatAnswers` |
| **A lost member was never replaced.** A waiver had filled the cohort with an observer, and its replacement stayed an observer. | 1 seed in 30,000 | A replacement joins if the one that it replaces is a member. | `TestObserverThatAWaiverMadeAMemberIsReplacedAsOne` |
| **A waived replica's replacement was retired** as surplus unless it caught up within a second. | 1 of 35,000 seeds picked for mixing orders | It is kept until it joins, or a new spec leaves it out. | `TestSlowReplacementOfAWaivedReplicaIsNotRetired` |
| **A drain with nowhere to go changed the term every 5 ms,** 3,539 times in one run. A new primary does not serve at once, so the next change was not elective, and only elective ones avoided drained replicas. | listing the seeds with the most terms | A drain's move never chooses a drained replica. | `TestDrainWithNowhereToGoMovesNoPrimary` |
| **An elective change idled for a minute with the lock,** waiting for a replica that had restarted and that its tokens could never fence. | listing the seeds that recovered most slowly | It gives up at once, and the next attempt sees the new run. | `TestSwitchoverGivesUpAtOnceIfItsTargetRestarts` |
| **A hold returned, and a failover then ran.** The change was listed as running one turn after holds were checked. | reading | It is listed in the same turn. | `TestHoldThatArrivesAsAFailoverBeginsWaitsForIt` |
| **A retirement could remove a new member.** Between the host's check and its kill, the replica could take a fence and be counted into a cohort. | reading | The host checks the token again once the replica is dead. | `TestAFenceJustBeforeTheKillStopsARetirement` |

The two that came from lists had passed every check: the shard did recover, in under 90 s. Twenty terms in five seconds now
fail a seed. Sorting passing seeds by their terms and their time to recover is worth doing after any change to the generator.

## What a waived answer counts as

| Option | Outcome |
| --- | --- |
| proven | one waived replica covers every write quorum that it is in, whatever the others hold |
| proven for a follower, unproven for the primary | the same loss with k=2, where a waived follower shares a quorum with a live one |
| unproven | a write is lost only if all of a write quorum that had it are waived, or have lost data |

The last won. Its cost is that a silent primary and a silent follower must both be named, which the command always did.

## Suspects that were sound

- A copy of step 3 that is still running after the recheck can cut only what a higher log contradicts, so nothing acknowledged.
- Positions go stale when step 3 starts again. The source's own answer and the recheck both catch a log that has moved.
- A client's retry after its session was dropped is refused by the index that it first saw committed.
- A hold on a follower does not stop a term change from reattaching it. That is meant, and documented.
