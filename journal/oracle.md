# Judging recovery while faults stand

## The problem

A million seeds passed at 0.1, while drills on the same build left shards down for good. The simulation ended every fault
before it asked whether the shard had recovered, so a repair that never came looked the same as one that came at once. Its world
also had only faults that the agents' table had a name for.

## Decisions

**Work out what is possible, instead of listing what each fault should lead to.** A table of expected outcomes would repeat the
agents' table, and say nothing of pairs. The oracle tries every agent and every subset of the cohort, 127 at most, against the
protocol's own conditions. It does so only for something that is unhealthy, so a healthy shard costs one status for each replica.

**Two directions of doubt.** Whether a repair is owed is decided pessimistically, and whether a failover was needed optimistically.
A link that drops large packets counts as cut for the first, and as sound for the second. So a failure of either check is the product's.

**Clocks that pause, and never restart on progress.** What is possible depends on the product's own state, such as an open term.
If a clock restarted whenever that changed, a loop of abandoned terms would never fail.

**Faults stand until nothing is owed, not for a fixed time.** A seed with standing faults runs on for 3 s after its last debt, or 10 s
if something is slow. On 0.1 the mean seed went from 6.8 to 9.7 simulated seconds, and from 15 to 16 ms of CPU.

**Loss is delay.** The product's links are TCP, so a lossy link delays a message by a doubling wait for each lost segment. Dropping
whole messages, as the older fault does, is a connection that breaks.

## What it found in 0.1

556 of seeds 1 to 10,000 failed: 255 by progress, 222 by P1, 74 by a needless failover, 4 by recovery and 1 by P2. So did 25 of the 27
stories in `standing_test.go`; the two that passed are a recovery that hangs, and a slow or lossy store. The 85 failures in the first
1,500 seeds shrank to these kinds, most to one fault:

| Seed | Faults | What happened |
| --- | --- | --- |
| 50, 230 | the primary of a cohort of k+1 hangs | Nothing may kill a named primary, and no failover can do without it. |
| 542, 739 | a member hangs during a failover | Nothing may kill a replica in an open term. |
| 78, 383 | a host returns with empty disks | It answers, so it is not gone, and its replicas are never replaced. |
| 170, 334 | a promise file is garbled | The host's error is dropped, and the replica is neither started nor replaced. |
| 94, 200 | the only link that matters is cut, and heals | The primary is deposed on testimony from before it healed. |
| 262, 667 | every disk is slow | The primary is deposed for a stalled disk, for one just as slow. |
| 1175, 1389 | every disk is very slow | The shard stays down. |
| 148, 811 | the primary's disk stalls, and its cell's agents are dead or cut from the global store | No other cell knows. |
| 251, 500 | a wrong setting on the primary, whose cell's agents are paused or cut from the global store | Only that cell knows, and the cure is a term change. |
| 172, 379 | the primary's large packets are dropped | Writes stop, and small messages say that all is well. |
| 240, 462 | a thin link, and one large write | The batch is asked for again each second, for ever. |
| 254, 1388 | the primary's links are slow or lossy | It stays. |
| 743, 1269 | the primary's database port is blocked | Nothing notices. |
| 510, 984 | a start takes 27 s | It is killed at 20 s, each time. |
| 894, 1069 | a machine dies, and the emptiest host is full | Every attempt picks that host. |
| 1319, 1328 | 18 followers hang at once | The budget allows 16. |
| 1415 | an agent's requests are lost during a failover | A member is left in an open term. |

Seed 10567 added a replacement that is never reseeded while its cell's agents are cut from the other cells. The stories also show a
member 20 ms away left out of a fence, a joiner whose host dies, a host lost while its store keeps electing, a flapping global store, futile reseeds, a back-off that outlives a
success, a hung primary whose cell missed its failover, and a term that falls when a fenced member loses its files.

## What it found in the new agent

The agent that judges by progress passed nearly every story at once, and failed 54 of 12,000 seeds. Most of what follows is a
remedy that failed, and was then tried again unchanged. `found_test.go` keeps the kinds that a script can show.

| Seed | What happened | Fix |
| --- | --- | --- |
| 12839, 78375 | Step 0 stopped at the first answers that covered the record. They included a primary that nobody could copy from, and the member that would have made it needless was never fenced. | Such a primary's answer is not enough. After a failed term, step 0 waits for the rest. |
| 11886, 36069 | A follower with a stalled disk answered step 0 and never the fence. | It does not count toward a plan. |
| 13558, 87687 | With k=2 across cells, one follower's loss left the primary no quorum. A member of another cell had one. | The primary moves. |
| 11854, 16382, 95635 | A hung member was restarted only if no plan was possible, only by its own cell, and not if the primary still led. | Any cell restarts it, also when plans keep failing or its own cell can't. |
| 21107 | A copy failed through its target, and the source was dropped each time. | The target is dropped if the others are enough. |
| 15281, 44488 | A follower takes four round trips to check a far primary again, and the agent waited 1 s. No failover ever began. | It waits longer, for those that answered the first time. |
| 80480 | A reseed's source died, and the copy waited 30 s for it. | The source is asked whether it is there after each missed answer. |
| 13166, 21428 | With every disk slow, one write of several syncs passed for a stall. Fences were refused, and followers killed. | The limit grows with the replica's own usual sync. |
| 14294, 43002, 101248 | A slow or far member of a new cohort missed the fence's 200 ms. The old cohort was committed again, up to 58 times. | The fence waits for its disk and its distance. |
| 43727 | A cohort change held the lock for a minute, for a target that was dead. | It ends after 4 s with no answer. |
| 15324 | One probe of a hung peer spoiled the link's mean for 25 s, so a sick primary stayed. | The mean starts again after an outage. |
| 52951 | A blocked port went unseen where only the primary's cell had an agent. | That cell suspects it too. |
| 174, 23111, 30460, 32678, 40782 | A primary was moved just after it was well again: for a mean that outlived a stall, a patience that had run during a cut, its own old word that it was cut off, or four unlucky tries of its port. | Each needs evidence from now. |

The first fix for seed 174 reported the longer of the two latest syncs whenever that was below the mean. That flattered the followers
of a shard whose disks were all slow, and 5 runs in 160 moved its primary. Asking for ten times quicker did not help; now only a primary reports so.

## The oracle's own mistakes

- It first wanted a follower within 2 s of its primary. One that no quorum needs is fed slowly on purpose, and on slow links
  ran just that far behind (seed 2027). The limit is 5 s.
- A replica on a wiped host could be started by hand before the host had noticed, which no machine can do (seed 341).
- It asked for a replacement to join only if its cell still had a member, so it never asked. A test that loses every fence showed that.
- Three stories passed on 0.1 until their timing was right: the flapping store needs the fault to come while it is out, so that story
  now tries seven phases.
- It asked for a far primary to be moved even if it had always been far (seed 12983). Nothing tells that from a placement that an
  operator chose, so the demand was dropped, and the limit is in the docs.
- It took a primary's lossy links to be as slow as one of them, though the quickest of three is mostly quick (seed 14882). It now
  also measures what clients wait. The story of a lossy primary had the same mistake: at 8 writes a second clients waited 70 ms,
  and the move took 6 to 16 s. It now writes 100 a second.
- With k=2 it took two lossy links to be no slower than one, and failed a move that halved the losses (seed 124944).
- After the global store went back, it counted the answer of a primary whose log nobody could copy (seed 25793).
- It counted on a slow or far follower to catch up through a log whose files hold a dozen entries (seeds 35389, 64693).
- It asked a follower to apply entries while nothing was committed (seed 17101), and for a replacement with no primary to seed it (seed 12699).
- It called a failover needless that began in the milliseconds after a cut healed, on a last look taken before (seed 97441), or
  before a full disk's next write had been tried (seed 50936). It did the same for a move that an operator's new spec led to (seed 10083).

## Still open

Each of these is the product's, and has no fix yet. The seeds are of the builds that found them; all but the first three were last
seen a few fixes before the latest sweep.

| Seed | Faults | What happens |
| --- | --- | --- |
| 8026 | a switchover to a member in an open term | The switchover keeps the lock for a minute, so the abandoned term is not cured. |
| 3434, 5064 | with k=2, one lossy follower (5064; 3434 was not shrunk) | A lucky run of probes makes another member look quicker, and the primary is moved. |
| 19505 | an abandoned term, and the primary's cell out of every other agent's reach | The cure moves a primary that still commits. |
| 59293 | a dead host, a cell store that keeps electing, and agents cut from the primary | The host's lease never ends, and nobody else can vouch that it is gone. |
| 95738 | a reseed's source drops large packets | It answers small ones, so the copy waits 30 s before it tries another. |
| 58129, 117072, 135008 | a follower that every quorum needs lacks a repair, and its cell can't make it | No term change is tried in its place. |
| 38225, 35897, 105372 | a primary with two ailments, or every disk slow as well as another fault | Term changes fail, or are too slow, for over 30 s. |
| 136098 | a slow primary in a cohort of seven with a cell cut off | It stays. |
