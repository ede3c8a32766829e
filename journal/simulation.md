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
