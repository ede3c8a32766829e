# The simulation

Seeds below are of the build that found them. Each change to the product or the generator moves them, so the ones that
matter are kept as scenarios or scripts in `internal/lab/sim` and `internal/guard`.

## Decisions

**Few shards, and short storms.** A seed is about 7 simulated seconds and 25 ms of CPU. A profile showed no hot spot
(allocation was 22%), so nothing was tuned but the collector's pace.

**One counter instead of a linearizability search.** Clients raise and read one counter. No two increments may return the
same value, and nothing may return less than was returned before it began. An increment with an unknown outcome can hide
a lost one, so the judge also watches the engine: each commit must have been on a quorum's disks, and in every later
term's opening log.

**Shrinking retries.** All randomness comes from one source, so removing a fault shifts everything after it. Each smaller
scenario therefore gets eight timing seeds to fail with. Aimed faults survive such shifts, since they wait for a step and
not for a time.

## The mutants showed that the first generator was weak

It passed 59,994 of 60,000 seeds, and none of the six failures was about safety. But with a rule removed it often passed too:

| Rule removed | First generator, of 4,000 | Second, of 3,000 |
| --- | --- | --- |
| unproven starts | 1 | 2 |
| the recheck | 0 | 4 |
| the lock test in the commit | 0 | 2 |
| the second round, "more than k", the shorter copy | 0 | 0 |

The second added a cell that hears of no term change while its replicas stay reachable, a slow fence, a transaction that
arrives after its lease, slow disks and links, and faults aimed at cuts, copies and starts. Three rules were still out of its
reach. Each needs one shape and five or six faults in order, so the third generator starts one seed in 20 with such a chain,
and leaves only its timing and what follows to chance. Of 3,000 seeds, 8 now catch the second round, 20 the "more than k" fence
and 28 the shorter copy. These are little more than scripts with jitter, and say nothing of chains that nobody has thought of.
The shorter copy is caught by a check of the rule itself, since no agent reseeds a replica that alone has a write.

The mutants also corrected the checks. Without the restore command's reopening, 51 of 4,000 seeds failed by P4, and that
looked like a catch. It was the judge assuming that a restore drops the lock. Once it tracked the lock that the backup held,
none failed. And the first script for the lock test paused the agent, which then refused to commit by its own clock, so the
script passed on the mutant; the transaction itself has to be late.

## Operators, and more shards

Holds, drains, modes and waivers were added last, and found [most of the second reading's bugs](review.md). Before, a shard
with no safe term change was excused; now the operator has to get it back. After a waiver the clients move to a new counter.

Two shards would never share a transaction, since an agent keeps two requests in flight before it packs any. Even with four,
only 10 seeds in 12,000 did, until half of them were given a slow global store as every primary fails: then 92 in 30,000.
The other shards have found no bug.

## Counterexamples

| Seed | What happened | Fix |
| --- | --- | --- |
| 41, 513 | A cohort of k+1 with one damaged disk stopped for good. The plan wanted sound disks, and nothing reseeds a named primary. | A damaged replica is the last resort for a quorum, and step 3 gives it a whole copy. |
| 724, 3060392 | Replicas that restarted during bootstrap kept the mark of lost data, and no cover was left. | The mark goes once bootstrap has given them a log. See [the guard](guard.md). |
| 2502, 15733 | Bootstrap tried for ever to write the first entry on a damaged disk. | A tie for the source goes to a sound disk. |
| 28862, 42821 | A machine died, and its cell's store was emptied. Nobody registered its replica again, so it was never replaced, and no fault showed. | Agents also watch the members that the record places in their cell. |
| 50174 | P1: a wrong setting waited behind a reseed that had no proven peer. | Settings are put right meanwhile. |
| 56706 | After a reseed, the guard wrote its promises to a deleted file. | A whole copy opens the state file again. |
| 1060719 | That fix made the file anew, which failed on a full disk and was never retried. The disk showed as full for ever. | An existing file is written in place, and a failed save is retried. |
| 104746 | A retirement in flight removed a replica that `apply` had just put back. The spec waited for it for ever. | The host refuses a retirement under a record older than the placement. |
| 1048609 | P4: the store was restored twice within a second, both reopenings took the same epoch from the clock, and one term was reserved by two agents. | A reopening waits out its second. That fix was in before this seed was read. |
| 203779 | P1: a cell was fenced and missed the record. The only other member that it knew of was retired, and the global store was down, so it never learned the term. | A primary sends its record to members that it has not heard from, and an observer that can't reach its primary asks the cohort. |
| 265020 | P2: a replica was killed in its first start, between naming its promise files and syncing their directories. The next run stored promises in them, and a power loss took both files. One seed in a million. | Whoever opens such a file to write syncs its directory first. |
| 7049391 | P2: a replica started by hand read its host's file just before the host wrote a token there, and ran below it. No seed in a million had shown it; 4 in 120,000 did once the fix above had added syncs to a start. | The replica reads the host's file again once its boot id is durable, as the host does in turn. |
| 858076, 986985 | A surplus replica was down in an open term, after the store was reopened. Its retirement waited for the term change, which waited for its answer. | In an open term it is not surplus, so it is started. |
| 537757 | P1: eight reseeds failed on a full disk, and each kept one of its source's eight places for 20 s. With space again, the replica was turned away, and backed off past 30 s. Our first guess, a corrupt source, was wrong. | A source with no room drops copies that have been idle for 2 s, and each failed reseed moves on to another peer. Either fix alone passes the seed. |
| 152387, 371230, 656004 | A drain or cohort change failed after its fence, on a full disk. The abandoned term was cured by a new one, which reset the back-off, so the shard went through a term every few milliseconds. | Curing an abandoned term adds to the record's streak, and ordered changes obey its cooldown. |
| 965138 | A replica was put back in the cohort as it was retired. Its host gave it new ports, and the spec kept the old ones for ever. `apply` never puts a former member back, but it had the same habit. | `apply`, and the simulated operator, take every address from the host's answer. |
| scripted | A switchover under heavy writes did not wait for the old primary's answer, and left four unacknowledged entries only there. | A planned change waits up to 200 ms for it. |

## False alarms, and what the checks gave up

- An entry that a follower wrote just before it was killed is synced when it restarts. The judge missed that, and reported an
  acknowledgement with no quorum (seed 11649).
- A hold and its release were given at once, and the hold, which waited longer for a slow store, got the higher version. An
  operator's commands now wait for each other (seed 19501).
- An agent that started from a store with a hold counted as bound by it, even if the store was emptied before the agent could list it
  (seeds 158998, 826320). The protocol lets a cell store lose its holds. It is now bound only if it had listed the store by then. That also excuses a
  listing in flight, and a restored backup that still has the hold.
- The final probe write was abandoned after 100 ms, which a shard with slow disks and links never met.
- A disk swapped under a starting replica was not counted against k, so a second disk was then lost too.
- If the global store dies within milliseconds of bootstrap, and a cell's agent with it, that cell has no record from any
  source (seeds 4233, 56098). P1 asks only that exited replicas be started there. This is a real limit. The first form of this exemption
  also excused a cell that had had a record and lost it, which a review caught.
- If the global store is emptied before any cell has mirrored a new shard's spec, the shard waits. `apply` has not finished
  then, so the simulated operator runs it again (seed 2065005).
  It reopens the store first, as the procedure says: without that, term 1 was reserved twice (seed 434475).
- The late transaction was at first also sent on time, once the client's link returned. The second copy found the agent's own lock,
  which then stayed for ever (seed 792580). etcd's client does not repeat a write, so the simulation no longer does.
- A replica that a forgotten record names as primary is left to a term change, so P1 does not cover it (seed 735388).
- A machine destroyed before bootstrap has left any record is a case for an operator (seed 651983).
- `replace` while a cohort change is pending, through an agent that has not seen the new spec, retires a replica that
  the spec still names. The shard serves, and reports that the spec waits for that replica (seed 865600). For a while the generator
  avoided giving both orders at once, which only hid it. The replacement's own cell now puts it in the retired replica's place
  when it carries out the spec, and the generator gives both again.

## The rules in full

This is the detail behind [the manual](../docs/simulation.md), as of version 0.4.

### What a seed holds

| Part | Range |
| --- | --- |
| shard | a cohort of 2 to 7 in 1 to 4 cells, up to 2 observers, at times a far site of 2 or 3 more, k of 1 or 2, either policy, 1 or 2 agents a cell |
| other shards | in one seed of 15, three more of the same shape on the same machines, agents and stores, each with its own clients and checks; 29 more in one of 1,200 |
| speed | up to 100 ms a packet and 50 ms a sync; a request every 5 to 120 ms, and bursts around term changes |
| processes | replicas, hosts and agents killed or paused; power loss with torn writes; machines destroyed; agents' clocks stepped |
| disks | stalled, full, corrupt, emptied or rolled back, while running or starting too; a whole machine rolled back with its promises |
| network | machines, links and cells cut off, one way too; packets lost, repeated and late |
| stores | down, silent, read-only, slow, unknown outcomes, late transactions, restored, emptied; all of them restored or emptied at once, while every agent restarts |
| people | each setting changed; switchover, replace, failover with and without `--accept-data-loss`; policy and cohort changes; holds of each scope, drains and modes |

Many faults are aimed: they wait for a step of a repair, such as a fence being answered, and hit the agent, the replica or
the packet involved. A fault that loses data is skipped while k disks have lost some, as the protocol assumes. One seed in 20
starts with a coincidence: the fixed chain of faults that one rule exists for, with random timing. About one in 15 gives a follower
a copy of several round trips, and aims faults at the middle of it.

A third of the seeds also have one to three faults that **stand**: they last until the oracle has no more to ask.
Half of those seeds have no other fault. Any fault above may stand, and so may these:

| Part | Faults |
| --- | --- |
| processes | a hung replica; every follower on a machine hung; starts that load for 3 to 27 s |
| disks | 0.3 to 1.2 s a sync, on one replica or all; a host back with empty disks; promise files garbled or lost; a spare host that is full |
| links | 10 to 250 ms more each way; a fifth of the packets lost and resent; a megabit, with a 320 KiB write; large packets dropped; database ports blocked |
| agents | all of a cell's dead; one whose changes or whose every request is lost; a cell's cut from other cells, or from the global store |
| stores | an election every 4 s; out for 1 s in every 3.5; 700 ms a call; one call in ten lost |

One seed in 16 has a far site instead, and loses the cohort's region. That may keep the global store, take stray writes, fail over, replace its members and reopen its store under a clock that is a day ahead. Faults are aimed at the
promotion, and the region then returns and is moved back to. Up to as many seeds have a quorum that spans regions, one of which is cut off or loses power.

### What is checked

| Check | Test |
| --- | --- |
| P1 | In a quarter of the seeds the global store stays down after the other faults end. Within 30 s of that, every replica runs with right settings, and follows if a primary could be confirmed. A cell that has never had a record of the shard need only restart its replicas, and one in `observe-only` mode need do nothing. |
| P2 | The tokens that a replica and its host accept never fall, are never shared by two holders, and name the run that takes them. A token at seq 0 names a run whose boot id could be seen before its term was reserved: at the host once it is saved, and at the replica once its start has ended. |
| P3 | No stream begins from a primary whose successor was committed before the request to follow arrived. |
| P4 | A term is reserved once, and committed once, under its lock and in order. Every change at seq 0 comes from that holder. |
| P5 | Each acknowledged entry has been synced by a write quorum, and every later term opens with it. Clients that cling to old primaries see one linearizable counter. All replicas end with the same data. A waiver excuses only entries that no other primary or eligible follower had synced and kept. |
| fenced | From 8 s after a lost region returns, none of its replicas leads, and no agent uses the store that it kept. |
| kept | Each acknowledged entry that a promoted shard lacks is in data that a host has set aside. |
| backward | No whole copy shortens a sound log. |
| orders | No automatic repair runs under a hold, on an agent that has said it obeys or that started from a store that had it until the agent had listed it. No host starts a replica under a hold that it has kept since before the agent started, even if every store has lost it. None begins that the agent's mode forbids. A drain moves the primary if another member could lead. |
| recovery | Within 90 s of the last fault the shard serves, every replica follows, and lost members are replaced. If a destroyed machine leaves no safe term change, the operator follows the runbook, and that must work while a member has its data. No shard goes through 20 terms in 5 s. |

### Coverage

The report counts the seeds that reached each hard state. These are of seeds 1 to 20,000 at commit `dbf5989`, with 49,000 terms, 212,000 replica
repairs and 1.4 million acknowledged writes.

| Hard state | Seeds that reached it |
| --- | --- |
| faults stood until nothing was owed | 6,651 |
| a slow primary that another member could relieve; that none could | 107; 452 |
| overlapping term changes | 1,063 |
| a lock was seized | 1,277 |
| a machine rolled back after a fence | 1,285 |
| the global store restored after a commit; during a term change | 1,301; 769 |
| a primary confirmed with no proven quorum | 2,187 |
| a diverged tail cut | 2,349 |
| a disk swapped under a starting replica | 71 |
| a hold waited for a repair to end | 336 |
| a drain moved the primary | 496 |
| a failover that accepted data loss; and lost acknowledged writes by it | 571; 32 |
| several shards locked in one transaction | 118 |
| no safe choice left, so the shard waits | 141 |

### Processors

`Shape.Step` puts a fleet's replicas, hosts and agents on one weighted processor, where each step of a coroutine costs that much. A script can also keep one machine's replicas from theirs.
Scripted tests use these, with 120 shards on down to an eighth of a processor. An eighth of the generated seeds have a machine whose processor a hypervisor takes, or one or all that are full, for up to 12 s.
A move off a machine that has been robbed for 3 s is not needless.

### What catches each missing rule

These counts are from `go run ./experiments/mutants -seeds 3000` at commit `d44c838`. With nothing removed, nothing failed.

| Rule removed | Failing seeds of 3,000 | Scripted test that fails |
| --- | --- | --- |
| the seq | 61 by P2 | `TestChangesThatAreRefusedChangeNothing` |
| the boot id in a token | 617 by P2 | `TestChangesThatAreRefusedChangeNothing` |
| the confirmation | 106 by P3 | `TestStaleRepairCannotPointAtTheOldPrimary` |
| its second round | 8 by P3 | `TestMembersThatForgetInTurnConfirmNothing`, by P3 |
| unproven starts | 11 by P3, 4 by P5 | `TestMachineThatForgotAFenceDoesNotRejoinTheOldPrimary` |
| the cover | 52 by P5, 1 by P3 | `TestPrimaryBackAtOnceWithAnEmptyDiskNeitherLeadsNorCounts`, by P5 |
| the "more than k" fence | 20 by P3 | `TestOneFencedMemberIsNotEnoughForACohortChange`, by P3 |
| the refusal of a shorter copy | 28 by backward | `TestReseedFromAPeerThatWentBackIsRefused`, by P5 |
| the recheck | 1 by P5 | `TestFollowerThatForgotItsFenceStopsTheCommit`, by P5 |
| the lock test in the commit | 4 by P4 | `TestCommitAfterTheLeaseRanOutIsRefused`, by P4 |
| the bar on a former member's return (added since) | not counted | `TestWaiverTakesNoFormerMemberBack`, by P5 |
| the need for a commit's entry to be later than the request that it confirms (added since) | 1 of 600, by P5 | `TestSeedsThatOnceFailed` |
| the counting of only what a pipeline's follower has on disk (added since) | 248 of 1,000, by P5 | |
| a feeder's check of its neighbour's term (added since) | none of 1,000 | `TestAFeederGivesNothingToANeighbourOfAnOlderTerm` |
| a term change's wait for the read lease (added since) | none of 600 | `TestAFailoverOutlastsThePrimarysLeaseUnlessItIsKnownToHaveStopped` |
| a promotion's new era (added since) | of 30 that lose a region: 9 by P5, 8 by fenced | `TestARegionThatWentOnByItselfNeverWins`, by P5 |
| the refusal of a store that was left behind; the fork | of those: 14 by fenced; 20 by kept | the same |
| showing a promotion to the old cohort; asking other regions; staying at the site | of those: 5 and 2 by fenced; 2 by orders | the same |
| the report of an abandoned log as empty | none of those | `TestAnAbandonedLogIsNotTakenThoughItIsTheLongest` |
| regions in a write quorum; a failover's staying in its region | not counted | `TestAQuorumOverRegionsFailsOverWithinItsRegionAndThenOutOfIt` |
| reopening a restored store | 69 by recovery, 7 by P1, 2 by P4, 2 by orders | `TestRestoredStoreReusesNoTerm` |
| only the restore command's part of that | 1 by P4, 1 by recovery | `TestSecondRestoreOfOneBackupGetsAHigherEpoch` |

Other rules cover the common cases of the last, and of three that only the coincidences catch:

- The **second round** matters only if members forget a fence one after another, within one confirmation.
- The **"more than k" fence** follows from the new record's write quorum, unless a replica joins the cohort.
- A **shorter copy** is not asked for: agents choose a source that is not behind, and step 3 names its boot id. It takes a late
  request.
- Without the **restore command's** reopening, agents notice that the store went backward and reopen it themselves.

## Seeds that still fail

Six of the 10,000 histories from seed 913400000 failed. In five, a primary under a bulk load stayed where its links lost a fifth of their packets, as with `cellmend simulate --seed 913403703`.
In the sixth, 913408882, a shard of two waited for a paused primary whose cell's store was down and whose agents were cut off.
