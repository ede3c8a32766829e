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
  and the move took 6 to 16 s. That was the product's fault, as [below](#excuses-that-were-taken-back).
- With k=2 it took two lossy links to be no slower than one, and failed a move that halved the losses (seed 124944).
- After the global store went back, it counted the answer of a primary whose log nobody could copy (seed 25793).
- It counted on a slow or far follower to catch up through a log whose files hold a dozen entries (seeds 35389, 64693).
- It asked a follower to apply entries while nothing was committed (seed 17101), and for a replacement with no primary to seed it (seed 12699).
- It called a failover needless that began in the milliseconds after a cut healed, on a last look taken before (seed 97441), or
  before a full disk's next write had been tried (seed 50936). It did the same for a move that an operator's new spec led to (seed 10083).

## What several faults at once showed

At `186125d`, 9 of 20,000 fresh seeds failed. `stuck_test.go` keeps the kinds below, as scripts or as shrunk scenarios.

| Seed | What happened | Fix |
| --- | --- | --- |
| 58129, 135008, 1106630 | A follower that every quorum needed was corrupt or parked, and its cell could not mend it. | After 10 s a term change does, with a whole copy if need be. |
| 117072 | A follower had forgotten its primary, so it accused nobody. | Any member that does not stream is cause to look. |
| 1010189 | A follower asked a slow primary before its promotion, and parked. | It is told again once the primary has answered. |
| 35897, 5064 | A stall was taken to be 2 s long however it lasted, or as long as a commit that had mostly been moving. | The agent times the stall itself. |
| 105372, 1015993 | One follower with nothing to sync made slow disks look quick. | A whole write quorum must be quicker. |
| 1109769, 1407520, 1019644 | A follower that was stalled or cut off, or an old primary, counted in the primary's favour. | They don't. |
| 1125532, 1211589 | A full follower, or two that could not confirm each other, left no quorum. | The primary moves to a member that does not need them. |
| 1118984, 1610649 | The primary moved for the sake of a follower that could get no log. | One that the others have left behind is in no forecast. |
| 38225, 1017264 | Step 3 waited on one source, and ignored late answers. The next term chose the same primary. | It turns to other sources, counts late answers, and tries members in turn. |
| 1319883 | A recheck of seven members was larger than a packet. | Each gets only the marks about itself. |
| 1008815, 1019252 | A cut healed just after the followers' last tries, or during a recheck. | They try again if the agent reaches the primary. A recheck that times out decides nothing. |
| 19505 | The cure of an abandoned term moved a primary that was only out of reach. | Followers that the agent can't hear are assumed to follow. |
| 1207697, 1312405, 1414357 | A new cohort was fenced before it had caught up, again and again. | The change is elective wherever a quorum streams, and waits for a new term or a move. |
| 1209660, 1616926 | An elective change heard only the quickest answers. | It waits for those that it needs. |
| 1119487 | An agent whose changes were lost kept retaking an elective lock. | It stands back for 5 s. |
| 1104378, 1808388 | A far member was killed while it loaded. A hung one was left while no write waited. | A closed port ends a silence. The time without a quorum counts as a write's wait does. |
| 59293 | A dead host's lease was renewed by elections, and no primary could be asked. | After 15 s with nobody vouching for it, it is gone. |
| 95738 | A reseed's source dropped large packets. | The question whether it is there fills a packet. |

The first fix for seed 1008815 began again whenever the primary answered the recheck and not the first look. A primary on a thin link
always did, so no failover began (seed 1607481). Seed 1413535 was the simulated client's mistake: it named no index in its
writes, so the database refused them all once it had dropped a session.

## Excuses that were taken back

The oracle excused every move while any agent was paused, or any link unreliable. The first is gone, and the second holds only once no write has committed for a second. Of 1,607 seeds
with either fault, none failed; seed 20003145 below was found later. A lossy primary's story is back at 8 writes a second, and has a twin that loses 30% of what it is sent.

Both needed a new measure. The quickest follower's acknowledgement will do, so at those rates only about one commit in ten is slow, though a client meets every loss.
Now one commit of 200 ms has the primary probe its links, and it calls itself slow if no write quorum has sound ones. Starting the whole survey on such a commit was dropped
on paper: a hiccup in one cell would have had 900 shards measure everything, and their agents inspect them.

## What the planner fixed

The 157 seeds that failed in a million at `a8e1ef3` had not been kept. So the 32 that this page listed were run with ten timings each, along with those of new sweeps.
`testdata/seeds.txt` keeps them. None gave a wrong answer.

| Seed | What happened | Fix |
| --- | --- | --- |
| 2118157, 2308848, 20001647 | A change that could wait kept the lock for a minute, for a member that did not follow. | It does not begin until its members follow, and gives up after 4 s without. |
| 2353222 | Members stayed in an open term, since no agent could reach the primary to keep it. | After 15 s the primary moves. |
| 2110728 | Terms were abandoned so often that no cell's grace ran out. | After eight, each attempt leaves the cells their time. |
| 32000604 | An agent that could not succeed kept the lock, and plans counted on a member that was cut off. | It stands back after two failures. Such a member counts last. |
| 10019843, 2353184 | A longer copy that stood still made replicas refuse a shorter one. | The shorter waits for it to give way. |
| 2350739 | A hung follower was left, since another kept the primary from being cut off. | A stall counts too. |
| 1522485 | Each missed answer started a fault's patience again. | Not once the shard has stood still for 5 s. |
| 2303986 | A cell overtook an announcement that was on its way to a slow disk. | It allows for the disk. |
| 2144032, 2352842, 40000275 | Every disk turned slow, and members with nothing to sync looked quick. | Most of those that stream must be quicker. |
| 40000890 | A full follower fetched one large entry again and again, so a stall passed for slowness. | A commit that has waited 10 s counts as stalled. |
| 2341039 | The primary was moved for one follower's stall. | If its log gets to another, a new term is tried first. |
| 10019426, 2342814 | A cut healed, and the agent heard both sides before the followers did. | It waits a second after a member returns. |
| 31003164, 32011957, 30011901 | A member that could do nothing counted in a forecast, as a reseed's source, or after a reopening. | It does not. |
| 30007932, 30020557 | The agent waited for a starved primary's host between its choice and its attempt. It then panicked, or missed a new mode. | It chooses after the wait. |

Two of those fixes first broke a story. Putting a member that seems cut off last made two primaries take turns for ever where single links were cut, so that guess is made once.
And a member 500 ms away seemed to return from a silence at every look, so only a quick answer counts.

The oracle was wrong in three ways:

- It took a swapped disk to be lost for the whole run, even after a whole copy, and so allowed commits on slow disks only a second (2110139, 1212679, 2352534). We first blamed the log's tiny
  files and widened the limit. That changed nothing, and was taken back.
- It asked a follower to catch up over a link of 470 ms, a dozen entries a round trip, while 58 a second were written (2136356). It already excused that for a quorum. It now also measures from
  the longest log, which need not be the primary's (30015263).
- It asked for an open term to be cured, and called the only cure needless (2353222). The cure is now excused after 10 s.

## Still open

At `83aa236` none of 18,424 fresh seeds failed. Just before its last two fixes, 3 of some 6,000 had. At `a8e1ef3` it was 157 of a million, under the looser oracle, and no sweep of that size has been run since.

| Seed | Faults | What happens |
| --- | --- | --- |
| 20003145 | packets lost everywhere, until 1.7 s before | Probes that were lost still count against the primary, and it is moved. |
| 40001442 | members are left in an open term, their agents are shut in, and the primary's are paused | No other cell knows. The primary could tell its followers whom it misses. |
| 32041524 | an observer's host is emptied while its cell has no agent | No record names an observer, so nobody knows to replace it. |
| 30012822 | every disk takes 1.2 s, and a swap and a new policy follow each other | The term changes add up to 30 s without writes. |
| 32056360 | a slow disk that needs a whole copy, over a far link, after a reopening | The shard is down for over 30 s. The trace has not been read. |
| 1107335 | two lossy links and a thin one in a row | It failed in 3 timings of 10, and then in none, with no fix aimed at it. |

## The rules in full

This is the detail behind [the manual](../docs/simulation.md), as of version 0.4.

Five times a second, in every seed, the oracle reads the true state of the world and works out what the protocol would allow.
It shares no code with the agents' table of faults. Whatever could be done, and has not been, is owed. Each debt has a clock,
and a seed fails when one passes 30 s. Only a new fault sets the clocks back. A start that loads for long adds its own time, once.

| Check | Owed | If |
| --- | --- | --- |
| P1 | a replica runs and does not hang | an agent of its cell reaches the cell's store and its host, and could learn the newest record. For a hung primary, or a member in an open term, a term change must be possible instead. |
| P1 | its settings are right, a leading primary's too | such an agent reaches it |
| P1 | it follows, and is under 5 s behind while the shard commits | it could also confirm a proven primary |
| P1 | one whose machine or token is gone is replaced | the cell has a free host with space, and a primary leads to give it data |
| progress | the shard commits, and a new client could get in | its primary could have a write quorum after such repairs; or some agent reaches the global store and a team of members, one in its own cell, that reach each other, cover the record and hold a write quorum |
| progress | a slow primary is moved | faults have writes take 100 ms or more, and such a team would commit 20 times faster |
| progress | a replacement joins the cohort | its cell's agent could make that term change |

No budget, back-off, slow or lossy link, or slow or flapping store stops a clock. These do, since the oracle asks only for what is certain:

- an agent that has any hold or drain in force, or a mode other than `everything`, or that loses its requests, is not counted on;
- nor is a store that fails half of its calls, a link that drops large packets, or a replica whose disk is stalled or full;
- a follower with a slow disk must run with right settings, but need not keep up;
- one whose disk and link add 300 ms is not counted on for a quorum once it is 100 entries behind, since the simulated log comes in tiny files.
  Nor need it catch up while it streams;
- a delay that was on a primary's links before it had served for a second counts as distance, not as sickness;
- a hung member counts toward a team only if an agent with the global store reaches its host, and is in its cell or reaches that cell's store;
- a primary that is slow, but commits, need be moved only by an agent that reaches both it and the global store;
- after the global store went back, a term change is owed only if rule 6's answers can be had.

The **needless** check fails a term change that moves a primary that could commit when it was fenced. It is excused if, in the 2 s before
(and eight of the slowest syncs or packets), another member might have committed faster, a packet was held up on purpose, lost packets had stopped all commits for a second, the primary was down while some link was lossy,
or an operator's command or drain was in force, or a new spec whose joiners all run; if a member has been left 10 s in an open term that no agent can cure while it keeps the primary; or if the cohort changes, or another fault lands before the commit. A shard that is down,
and whose agents hear from another member and a quorum for it, may also try that member until 0.3 s after the fault has ended.
