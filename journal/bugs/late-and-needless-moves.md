# Late repairs and needless moves under two faults at once

## Found by

The simulation. Three [changes to the oracle](#changes-to-the-oracle) are argued below.

## How it showed, cause and fix

A name that ends in `.json` is a shrunk scenario in internal/lab/sim/testdata, which is run with eight timings. The other tests are in internal/lab/sim. Each fails without its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| P1: followers that got no large packets were loading most of the time (90229581) | A restart that had not helped came again every 6 s | After two rounds of remedies, each round waits 15 s (agent/episode.go) | `restarts-that-do-not-help.json` |
| P1: a follower on a lossy link was killed a second into its reseed (600094778) | Its primary no longer heard it, which shortens the wait for a hang, but one that takes a copy does not fetch | The primary's word does not count then (agent/watch.go) | `reseed-is-missed-by-the-primary.json` |
| A term change never ended (90604169) | A copy failed between two requests for it, so the next began it again, and nobody heard of the failure | The failure is kept for the next request (guard/sync.go) | `copy-fails-between-two-requests.json` |
| After a reopening, every term change chose a source that its target could not reach (90718589) | Rule 6's round replaced step 0's answers with the quickest, and so lost a far member | It waits for each that had answered (repair/reopened.go) | `far-member-after-a-reopening.json` |
| A shard with no write quorum was only called slow (90076801, 91011300) | A follower that was heard now and then set the stall's clock back each time | That happens once between commits (guard/commits.go) | `TestFollowerThatIsHeardNowAndThenHidesNoStall` |
| A primary with a closed port stayed (90852280) | The one open port was far, and was given a near one's time | Each try goes by its own link (guard/survey.go) | `only-open-port-is-far.json` |
| The primary went to and fro between a slow disk and a closed port (90507205) | A move for slowness ignored ports | It needs one that some member has got in to (fault/sickness_faults.go) | `quicker-member-keeps-clients-out.json` |
| A slow primary stayed (90677379) | Its forecast needed answers from followers that the agent could not reach | It goes by the primary's links to them (fault/forecast.go) | `slow-primarys-followers-are-out-of-reach.json` |
| A primary that no agent reached kept a wrong setting (90886238) | Its followers' word counted only for an outage | It counts for that too | `TestPrimaryWithAWrongSettingIsMovedIfNoAgentReachesIt` |
| An agent whose requests were lost kept the lock (91065238) | It stood back for one fault, and took the lock for another | It stands back for all that can wait (agent/termchange.go) | `mute-agent-has-two-faults-to-try.json` |
| A sound primary was deposed as cut off (90720805) | A late answer brought a newer record, by which the earlier answers seemed to lack it | Such an inspection is made again (agent/inspect.go) | `late-answer-brings-a-newer-record.json` |
| A primary was moved for a full disk that had had room for seconds (8010503, in 25 timings of 36, and in 27 with 0.3) | A follower that was cut from it kept the recheck waiting for 4 s, and the primary's answer was that old | After a long recheck that shows no outage, the primary is asked again (agent/inspect.go). No timing of the 36 fails | `TestSeedsThatOnceFailed` |
| A slow disk moved the primary to a member that then waited for that disk (90304136, and seven more) | A follower that was cut off counted as a way out | It counts if it reaches the next primary, or once the stall has lasted 5 s (fault/forecast.go) | `TestSlowDiskMovesNoPrimaryToAMemberThatWouldWaitForIt` |
| The same, with every disk slow (91067069) | A follower that streamed and got nothing counted as quick | It must have the log | `follower-without-the-log-looks-quick.json` |
| A primary was moved while every link lost packets (91024840) | Some other link looked sound by luck | If links between followers fail too, the gain must show for 10 s | `every-link-loses-packets.json` |
| A primary was moved a second after the losses had ended (400048754, with its other faults left out) | A probe that had been lost counted against its link until it timed out | The last look before a move probes that link again (guard/survey.go). Of 6,000 runs with lost packets alone, 13 had a needless move before, and 4 after | `lost-probe-outlasts-its-cause.json` |
| With k=2, the primary went to and fro between two members whose followers could not reach each other (200030063) | A parked follower counted for any member that it reached | It must also reach enough others to confirm that member (fault/sickness_faults.go) | `TestPrimaryIsNotMovedToAnotherWhoseFollowersCannotConfirmIt` |
| A record named a member twice (90669186) | The simulated operator wrote such a spec, which `apply` does not, and agents believed it | A member has one place (fault/joiners.go) | `TestMemberThatASpecNamesTwiceHasOnePlace` |
| P1: all were fenced for over 30 s, for a copy to a slow disk (700054453) | The primary was out of reach at step 0, and back a second later | After 2 s of a copy, those that were missed are asked. If one has the log and would spare the copy, the term is given up for the next (repair/copies.go) | `primary-returns-during-a-slow-copy.json` |
| The same, where one primary needed a whole copy and another none (801002243) | The record was chosen before step 3, for good | After 2 s, one that is as fit and has its write quorum takes its place. A member that needs a reseed counts for no quorum after 5 s | `reseed-outlasts-the-quorum.json` |
| The same, after a quick copy had failed (804007003) | It was not tried again while a slow one went on | It is, at doubling intervals | `quick-copy-fails-beside-a-slow-one.json` |
| The same, for a follower that got no large packets (803002355) | The old primary's log was done without, in reliance on that follower | One that fails to get what the next primary gets is not relied on (repair/plan.go) | `starved-follower-is-counted-on.json` |
| With every disk slow, a lost write quorum was cured after 34 s (90076801) | The primary said "slow" and "stalled" by turns, which set the agent's clock back | The age of its oldest write counts, and after 5 s any write quorum will do (fault/sickness_faults.go) | `slow-disks-hide-a-lost-quorum.json` |
| Term after term kept a primary that could not commit (823008869) | The member that the move needed answered the fence late, so the plan fell back | A fallback waits for the planned members' disks (repair/termchange.go) | `slow-member-answers-the-fence-late.json` |
| A copy to a slow disk was given up again and again (832002165) | The time allowed for disks went by quick observers | It goes by the members (fault/shard.go) | `observers-hide-a-slow-disk.json` |
| A renewal came late over a lossy link (1522485, with another timing) | A missed answer began its 10 s again | Not while the primary is stalled (agent/shard.go) | `TestSeedsThatOnceFailed` |
| A renewal moved the primary (300049506) | Its slow disk answered the fence late | It is waited for while it answers questions | `TestRenewalWaitsForAPrimaryThatAnswersAllButItsFence` |
| A primary was moved for losses that had ended (93005765, and three more) | Its links' figures outlived them | The last look probes each of its bad links afresh, and waits while they are quick (guard/survey.go) | `losses-end-before-the-move.json`, `losses-end-on-far-links.json` |
| The same, for a stall (91028628) | Its only follower waited out a lost fetch | The last look fetches afresh, and the primary waits for that (guard/contact.go) | `lost-fetch-has-a-long-timeout.json` |
| A far primary was deposed just after a cut had healed (90560288, 700016215) | Far followers did not try it again, nor any if only a member had heard it | They do | `far-cut-heals-*.json` |
| A primary was deposed for a disk that had just recovered (600058187) | It said "stalled" until its next look | A status looks first (guard/monitor.go) | `disk-stall-ends-before-the-look.json` |
| A mended follower did not follow for 3 s, and the primary was moved (700032503) | An overtaken mend still waited for a vote, and a primary that had applied nothing could not stay | That wait ends, and it may stay (guard/confirm.go) | `overtaken-mend-waits-for-a-vote.json` |
| A stall that a follower caused moved the primary (700045336) | Another counted as fed only if its position was exactly the primary's | It need only be past the commit point, and moving | `fed-follower-is-ahead-of-the-primary.json` |
| Two replacements had caught up, and neither was swapped in (844030601, in 2 timings of 36) | Large packets from their primary had been lost, so each had had three remedies. A fault that may relapse is remembered for a minute, and for all of it they counted as failing. `0b5c28c` has the same rule | A replacement that has yet to join stops counting as failing after 10 s without the fault (agent/replace.go) | `TestSeedsThatOnceFailed` |
| P1: a sound, far member was restarted every 7 s by another cell's agent (841030701) | The shard waited for a lost member. Each inspection ended once the near members had answered, and the far one's missing answer counted as silence | After 3 s of that it gets a question of its own, and an answer or a closed port starts its silence again (agent/revive.go) | `TestSeedsThatOnceFailed` |

[An emptied host's observer](emptied-host-forgets-observer.md), [one that was mended in `observe-only`](observer-mended-in-observe-only.md) and [a parked follower that was left](parked-follower-waits-for-a-slow-one.md) have files of their own.

## Cost

- A primary whose disk has stalled is deposed after 5 s, not 1, if the only other write quorum needs a member that is cut off from everyone. That quorum could not have committed.
- A slow primary is moved after 10 s, not 0.3, while a link between two of its followers takes over 0.6 s.
- A follower that hangs during a reseed is restarted after 5 s, not 1.
- A follower on which two rounds of remedies have failed within a minute waits up to 15 s for the next. Its replacement comes as soon as before.
- A move for a stall comes up to 0.25 s later, and one for slow links up to 0.2 s, or 1 s if they then seem to have healed.
- A far primary that is cut off from its followers, but not from the agent, is deposed up to four round trips and 0.1 s later.
- A move whose target dies at the fence falls back about a second later. A renewal waits up to 4 s for a primary that answers all but its fence.
- A replacement whose fault returns at intervals of over 10 s may join the cohort, and is then replaced in turn.

## Changes to the oracle

In each, two worlds look the same to every agent, and the oracle asked for opposite things in them, or it misjudged what had happened.

| Seed | Why it was wrong | Change | Scenario |
| --- | --- | --- | --- |
| 92019139 | A full disk had been freed, and no write had shown that. It looks like one that is still full, whose primary must be moved. The oracle allowed for that unless the disk was also slow, since a slow disk can be called stalled. But none is called full for being slow. | The exception no longer covers a disk that says "full". | `freed-disk-is-slow.json` |
| 700052243 | The shard did serve: it committed every 2 to 3 s, as its slow disks allowed. A link would have lost large packets, but none was sent. For that link the oracle dropped its allowance for the disks. Without the flaw every packet is the same, and it asks for nothing. | The allowance goes by the links that carry small packets. | `small-writes-on-slow-disks.json` |
| 95018490 | A mode allows a new observer's first attachment. The request was sent then, and timed out 4 s later, by when another had attached it. The judge asked whether it was new at the timeout. | A repair that began before the replica had ever followed is a first attachment. | `first-attachment-ends-late.json` |

## Still open

The goal of a million fresh seeds with none failing is not met, and no sweep of that size was run. [The figures](../../docs/performance.md#random-faults) are of the latest: 3 open failures in 78,000 seeds up to `12cbd93`, none in 35,000 seeds at `8228ebb`, and 6 in 194,250 at `ff0c8c1`, where `9bab3e5` had 6 in 73,750. [The list](../failing-seeds-0.3.txt) has the seeds that are known to fail with their own timing. The counts of 36 timings are at `8228ebb`.

| Seed | What happens |
| --- | --- |
| 90521822, in 28 timings of 36 | One agent of a cell reaches only the cell's store, and the other only the global one. Only the first knows of a replacement, and only the second could swap it in. That is not impossible, so the oracle stands: the agents would have to tell each other of registrations. |
| 842030569, in 31 timings of 36, and 840000172, in 1 | Every disk takes 1.2 s a sync, and the source of a copy is cut off or loses large packets. Several term changes fail before one works. |
| 832005684, in 17 timings of 36 | The simulation loses two disks where k is 1, and then expects a recovery. It takes a swapped disk for proven again when a reseed begins a new run, before the guard has noticed the swap. The shard rightly waits. |
| 20048597 | With k=2, one follower that the primary needs has a full disk. Another primary would need a member whose log is damaged, and whose cell has no agent to reseed it. No move counts on the copy that the term change itself could give it. |
| 20082906, in 4 timings of 20, and in 3 at `14e80d8` | Every disk takes 1.2 s a sync, and a follower that the primary needs is lost. The failover and then its replacement's swap take over 30 s together. |
| 42001225 | Every store is emptied 2 ms after the first `apply`, and the global one then stays down. The agent waits to read the holds and modes, and so restarts no replica. |

## Wrong guesses

Having the agent remember for 5 s that links between followers had failed took those 13 needless moves only to 12, and was dropped.

## Earlier sweeps

| Check | Result |
| --- | --- |
| The simulation at `12cbd93`: 42,000 fresh seeds from 9036000 | **1 fails**, by a repair in `observe-only` just after every store went back. None breaks P1 to P5. |
| The simulation at `ccd9f5d` and on the way to `12cbd93`: 36,000 fresh seeds from 9000000 | **4 fail.** Two are needless moves that 0.3 makes too, and are [still open](late-and-needless-moves.md#still-open). In two the simulated operator left out an `apply`, which is fixed. |
| The simulation at `ead7246`: 25,839 fresh seeds | **2 fail**, and both are fixed: a needless move, and a breach of P2 that was [the judge's mistake](judge-misdates-a-stalled-start.md). |
| The simulation at `8228ebb`: 35,000 fresh seeds from 890000001 | None fails, but that is too few to show a lower rate than the next row's. |
| The simulation at `ff0c8c1`: 194,250 fresh seeds, about 38,850 from each of 840000001, 841000001 and so on to 844000001 | **6 fail**: 2 by P1, 3 by a late failover or swap, and 1 by a repair in `observe-only`. None breaks P2 to P5, or moves a primary needlessly. That repair and one late failover are fixed. [The journal](late-and-needless-moves.md#still-open) has the kinds that remain. |
