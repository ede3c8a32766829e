# Late repairs and needless moves under two faults at once

## Found by

The simulation. The oracle has not been changed.

## How it showed, cause and fix

A name that ends in `.json` is a shrunk scenario in internal/lab/sim/testdata, which is run with eight timings. The other tests are in internal/lab/sim/lasting_test.go. Each fails without its fix.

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
| A slow disk moved the primary to a member that then waited for that disk (90304136, and seven more) | A follower that was cut off counted as a way out | It counts if it reaches the next primary, or once the stall has lasted 5 s (fault/forecast.go) | `TestSlowDiskMovesNoPrimaryToAMemberThatWouldWaitForIt` |
| The same, with every disk slow (91067069) | A follower that streamed and got nothing counted as quick | It must have the log | `follower-without-the-log-looks-quick.json` |
| A primary was moved while every link lost packets (91024840) | Some other link looked sound by luck | If links between followers fail too, the gain must show for 10 s | `every-link-loses-packets.json` |
| A primary was moved a second after the losses had ended (400048754, with its other faults left out) | A probe that had been lost counted against its link until it timed out | The last look before a move probes that link again (guard/survey.go). Of 6,000 runs with lost packets alone, 13 had a needless move before, and 4 after | `lost-probe-outlasts-its-cause.json` |
| With k=2, the primary went to and fro between two members whose followers could not reach each other (200030063) | A parked follower counted for any member that it reached | It must also reach enough others to confirm that member (fault/sickness_faults.go) | `TestPrimaryIsNotMovedToAnotherWhoseFollowersCannotConfirmIt` |
| A record named a member twice (90669186) | The simulated operator wrote such a spec, which `apply` does not, and agents believed it | A member has one place (fault/joiners.go) | `TestMemberThatASpecNamesTwiceHasOnePlace` |

[An emptied host's observer](emptied-host-forgets-observer.md) has a file of its own.

## Cost

- A primary whose disk has stalled is deposed after 5 s, not 1, if the only other write quorum needs a member that is cut off from everyone. That quorum could not have committed.
- A slow primary is moved after 10 s, not 0.3, while a link between two of its followers takes over 0.6 s.
- A follower that hangs during a reseed is restarted after 5 s, not 1.
- A follower on which two rounds of remedies have failed within a minute waits up to 15 s for the next. Its replacement comes as soon as before.

## Still open

The goal of a million fresh seeds with none failing is not met, and no sweep of that size was run. Four sweeps, on four builds as these fixes were made, had 2 failures in 60,000 seeds,
1 in 60,000, 2 in 100,000 and, at `f84e22c`, 7 in 68,885. That is 1 in 24,000 in all, but the last alone is no better than the 1 in 10,000 of before. None broke P2 to P5.
[The list](../failing-seeds-0.3.txt) has the 17 that are known to fail, eight of them from the earlier 38. Any change of timing reshuffles them, so some of the others may only have moved.

| Kind | Seeds | What happens |
| --- | --- | --- |
| P1 | 700054453 | A term change waits for a copy to a member whose disk takes 1.2 s a sync, since the primary is out of its reach. The others stay fenced for over 30 s. |
| progress | 90076801, 700052243 | Every disk is slow, and a link is cut or drops large packets. In the first, the move takes 34 s. The second has not been traced. |
| needless | 10 | Mostly a cut, a loss or a stall has ended under a second or two before, and what the members say of it is still old. |
| needless | 300049506 | A renewal falls back on another member, since the primary's slow disk answers the fence late. |

In three the oracle or the judge asks for more than an agent can know. None has been changed.

| Seed | Why |
| --- | --- |
| 92019139 | A full disk has been freed, and is slow too, so no write has yet shown that it works. The oracle allows for that only on a disk that is not slow. |
| 90521822 | One agent of a cell reaches only the cell's store, and the other only the global one. The oracle expects the second to swap in a replacement that only the cell's store lists. |
| 95018490 | The first attachment of a new observer is held up in the network. The judge asks whether the observer was new when that ends, and not when it began. |

## Wrong guesses

Having the agent remember for 5 s that links between followers had failed took those 13 needless moves only to 12, and was dropped.
