# One verdict for each machine

## The problem

At `7f971c8` the full simdb fleet ran four times, on 32 and on 16 machines, and had 1,585 term changes that no injected fault explained. By the old primary's `vmstat` at the time:

| The old primary's machine | Term changes |
| --- | --- |
| had 20% or more of its processors stolen | 950 |
| was full, or ordinary | 350 |
| kept its primary, in a renewal | 285 |

Of the moves, 174 went to a machine that was itself stolen from or full. In one run, 34 of 98 went to one machine that was about 10% idle.
Nothing read steal, and each shard chose alone. The test for "this is load" needed a replica's mean wait for a processor to reach 10 ms, and in a local collapse it was under 1 ms.

[The agent's thresholds](agent-limits.md#judging-machines) has the rules that came of this.

## Who measures, and who judges

| Option | Verdict |
| --- | --- |
| The host writes its measurements to the cell's store | Not built. It adds writes to a store that was itself the first thing to stall. |
| Every agent asks every host | Not built. Hosts know nothing of commits, so another cell's agent would lack the replicas' progress. |
| The host asks its replicas for their progress | Not built. Their agents have that already. |
| **A cell's agents judge its machines, and pass the verdicts on** | The host keeps no state. It sleeps for as long as it is asked to, and returns the kernel's totals and how late it woke. |

The host counts only the processors that it may run on. The kernel's pressure is for a whole machine, so a confined host reports none. In a lab every host sees the same processors,
so all are full together and none can be sick by steal, which is right: no move would help.

## What each rule gains by itself

In the simulation, with the rule taken out (internal/lab/sim/machines_test.go):

| Rule | Without | With |
| --- | --- | --- |
| A trouble must last 5 s | 3 s of steal or of a slow disk moves primaries as slow | no term change |
| A starved machine's links are not believed | a full machine that is late with packets loses primaries | none in 30 s; they leave once it has room and is still slow |
| The drain | thefts of 5 ms trip no shard's own test | 12 primaries are off after 6.6 s; with thefts of 150 ms, or a slow disk, after 7.6 to 8.1 s |
| The budget | a machine that is 20% idle takes 12 primaries within 0.7 s | 8 at most, from two agents |

On real processes, 36 shards on three shared cores, one run: every replica of one host took 300 ms to sync. For 3 s of that nothing moved. For 15 s, its five primaries left as one drain.
An outside check by a model then found that [150 ms for 2 s did move primaries](bugs/passing-slow-disk-moves-primaries.md), which is fixed.

**No real hypervisor's steal has been tried**, and neither has the full fleet. The thresholds, 20% stolen and 10% idle, come from the runs above.

## What it costs

- A whole machine's disk that turns slow for good keeps writes slow for 7.5 s. One primary's slow disk is still left in about 2 s. That is the price of sitting out a trouble that passes.
- An idle host uses 6.4 thousandths of a core where it used 1.0, and an agent 12.2 where it used 9.1 (one run each, other changes included). It is for each machine, and not each replica.
  Reading `/proc/stat` is 37% of the host's part, and the rest is waking up. Asking a calm machine less often was not built: a shard's own test takes 1.3 s, and the verdict must come first.
- On a starved machine, a real cut of a primary that its agent still reaches is acted on 2 s later, and followers are not excluded.

## What stayed

The plan was for the verdict to replace the agent's three older rules. It did not, and the agent grew by the 600 lines of the new package. The table of slack moved into that, and the placer's own count of slow disks went.

| Rule taken out | The simulation's tests of shortages | Why it stays |
| --- | --- | --- |
| The kernel's counts for a silent process | Two fail: starved replicas are killed or failed over | A machine's verdict can't tell a frozen process from a starved one, and a frozen primary must be replaced as soon on a full machine. |
| Waiting out the slack that replicas report | pass | [Real starts on two cores](bugs/start-on-two-cores.md) needed it, and those were not run without it. A verdict says whether to act, and not how long an answer may take. |
| Stretching waits by the delay of answers | pass | The same. It also sees the agent's own machine, which may have no host. |

One use of that delay did go later. Late answers anywhere in a cell gave each of its silent machines 9 s more, which [broke P1 in the full fleet](by-machine.md#the-full-fleet-on-32-24-and-16-machines).
The machine's own verdict now decides that.

A full cell still replaces a lost replica, on a starved machine last. To replace nothing would break P1 for as long as the load lasted, with the shard one failure from stopping.

## Wrong guesses

- **A fixed threshold for slow disks.** In seed 67 every disk took about 50 ms. One machine's replicas were just over the line and the others' just under, and it was drained. Each trouble is now compared with the fleet's median.
- **Two more seconds of patience on any machine with no idle time.** On crowded cores `drills/sick-primary.yaml` then missed its 5 s. A busy machine now waits only for the next verdict.
- **Full only if replicas suffer.** With `busy-machine.yaml` at half size on three cores, a third of the writes were never sent, yet hardly a commit was slow, so the machines were called well.
  So *full* is what the kernel says, and *starved* is what holds the shards' own tests back.
- **A total veto on a starved machine.** Two bad disks on a busy machine would make it starved, and so keep each other there for ever. A primary's own disk is still believed.

## Needless and late moves that the simulation found

| Seed | Cause | Fix | Timings that fail, before and after |
| --- | --- | --- | --- |
| 9032114 | A neighbour's large write filled the one link that a primary needed. Its other links were as quick as the successor's, but were compared with a sixteenth of its commit time | A link that would do for a successor shows that the cause may lie elsewhere, which takes 10 s of evidence | 5 of 8; 0 of 12 |
| 9030127 | With k=2, a follower was parked since another was down. The other came back, and the primary was moved before the first had tried again | A stall with a parked follower waits 2 s more. A link not yet measured does not count against the primary | 3 of 8; 0 of 12 |
| 823008869 | A stalled primary was moved to a member whose followers were cut from each other. The changes above made that far more frequent than its 1 in 20 | No stall moves a primary to a member that too few could confirm | 57 of 150; 0 |
| 20005906 | A far primary missed each first look and answered each second, so its cut seemed to have just healed, for ever | Such a return counts once in 4 s | 25 of 30; 0 |
| 20014484 | A slow primary was moved to a member that could not get the log | One that is left behind is no better leader | 2 of 30; 0 |

For 9030127 we first had an agent wait after it saw a member return. That left 1 timing of 12, in which the agent had restarted and seen no absence.

## Not traced

Primaries were once deposed 1.7 s after a long cut had healed. One drill with a cut of 60 s, and the global store frozen meanwhile, moved none.
Others were moved as slow while 1,200 replicas started. The rule for starved machines is meant for that, but it was not reproduced.

## A regression in `drills/sick-primary.yaml`

On eight quiet cores the drill passed three times of three with 0.3, and twice with `c7c4fd3`. The other run moved seven primaries of eight. On crowded cores it also missed its 5 s for a blocked port.
We suspected the verdicts for both, and were wrong about both.

**The primary that stayed.** To see a rare miss often, 24 shards each got the drill's lossy inward links, for 10 s. Each row is one run, on three shared cores.

| Build | Moved within 10 s |
| --- | --- |
| 0.3 | 24 |
| before the fix | 21 |
| after it | 24 |

Behind lossy links a primary's followers stall by turns. The fix for seed 20014484, above, took a stalled follower for one that is left behind, and so unfit to lead. The other follower needed that one
for its write quorum, so no member would do better. A stall no longer counts against a follower if all of the primary's links are bad and the follower has a good one.

Two more runs before the fix, on cores that other work had filled, moved only 2 and 9. Machines with no idle time and two slow primaries are starved, and then links are not believed. That is as designed, and is its price.

**The blocked port.** Four tries in a row must fail. One late heartbeat ended the round, and the next began 1.9 s after it. Such a try is now left out of the count, and the round goes on.
In the simulation, one pause of 0.3 s delayed a move of 2.9 s by up to 2.2 s or more, and now by 1.1 s at most.

## A fleet with a four-hundredth of a core

In `late-repair-on-full-processors` the cell's store itself gets too little of the processor to answer in time, and its agents log it as down again and again. No lock can be had, so no start is sent.
No rule of the agent's can cure that: the stores need processors of their own.
