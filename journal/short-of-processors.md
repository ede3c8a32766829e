# Short of processors

Version 0.2 turned a shortage of processors into more work. On two cores, 1,500 packed replicas never finished starting: of 1,700 starts, over 1,000 timed out,
and terms were taken again and again. On six full cores, a wrong setting took 10 to 30 s to repair.

"Quiet" figures are from three alternating runs against 0.2 on a 32-core machine that ran nothing else, with three trials at once on separate cores.
"Busy" figures are single runs on a shared machine at a load of 60 to 240, where a message cost two to three times as much. They compare designs only.

## Slow is not dead

A host reads the scheduler's counts from `/proc`: time on a processor, time in the queue, and whether a thread is runnable now. A wait enters the
counts only once it has ended, so the last of these is needed too.

| Option | Verdict |
| --- | --- |
| The machine's pressure (`/proc/pressure/cpu`) | Not built. It would excuse a frozen process on a busy machine. |
| A primary tells its followers how late it runs | Not built. It can't foresee a shortage, and a pause would slow the detector. |
| Sample every replica all the time | Not built. It costs idle CPU, and a silence gives time for two samples. |
| **Ask the host during the silence** | A stopped process is excused nothing. One that spins is judged by the time that it ran. |

A wait for a disk excuses nothing, since a guard answers without its disk. The excuse ends after 5 s for a primary and 15 s for a follower, since another machine may have processors to spare.
Packed replicas have no counts. We first excused them nothing, reasoning that they wait no longer than their host's answer does. One start then had 10 needless kills and 3
failovers, so a packed host now times its own goroutines.

## Control goes first

Niceness alone did nothing. Each replica leads a session, and in the root cgroup Linux weighs sessions (autogroups) before threads. So both are set.
Replicas stay at an ordinary weight where the others may step ahead, since lowering them would let any other program starve a database.

Weights by themselves made the packed start **worse**. Polling is a closed loop, which takes whatever share it is given: agents and stores had 130% of two cores, and hosts 55%.
A packed host that stayed behind its agents lost its lease, and 529 replacements were tried. In the simulation, weights of 28 and 87 in place of 9 gave the agents 23 and 41 s of the processor
in place of 17, and no quicker start.

## Finish before starting more

Steps in order, for 750 packed replicas on four busy cores. Each row includes those above it.

| Step | Up after | Repairs that failed | Needless mends |
| --- | --- | --- | --- |
| windows, a bounded rate of polls, no turns among cells for a bootstrap | 23 s | 170 | 464 |
| timeouts and patience stretched by the measured delay | 22 s | 21 | 0 |

Windows with no bound on polls gained nothing: each agent asked about every stopped replica once a second, and about every shard that awaited a replica twice.
With 1,500 replicas on the same cores, 770 were ready after 26 s. Asking less while repairs queue, and probing a primary that is often late less eagerly, had them all up in 24 s, though the machine's load differed.

A window that narrows on lateness alone would hold a cell of far shards to four failovers at a time. So it narrows only if replicas also answer late, and a place lapses. A machine's starts need no
such care, since they are alike: one that takes twice as long as another has queued.

The measured delay went wrong twice. Hosts answer promptly, and in one mean they hid the replicas' waits. And a slow start lengthened the watches, which then gave so few samples that
25 s later a takeover still took 2.1 s. It now fades with time. Windows keep the delay low on a full processor, so a queue of repairs is the second sign of a shortage.

The simulation has processors (`sched.Processor`). With 120 shards on one, at 15, 30, 60 and 120 µs a step, the fleet starts in 1.0, 2.3, 4.9 and 11.5 s, and a machine is back from a power cut in 0.35, 0.5, 0.75 and 2.0 s,
with one term for each shard and no kill. It found second agents taking over from a first that had had no time to succeed (75 failed starts beside 480), and probes that tripled the heartbeats' traffic.

## A pause must not slow the detector

A pause held up every probe, which filled all three samples of the round trip. Calls that overlap now count once: that took the outage after a pause from 3 to 5 s to either 1.2 or 2.2.
The second cause was a fetch, sent again during the doubt, which renewed the follower's promise of patience. Without that, 22 outages in a row took 1.16 to 1.34 s.

## Elections among five members

A leader in one pair of cells was far from the other pair, which elected one of their own, and so on. Now a majority must find it slow, and each change in a streak doubles the wait for the next.
Four pauses of the middle member then caused no election in one run, and four in another: a far leader also passed for silent, since a new connection to it
takes longer than five round trips to a near majority. So among five members a majority must second a silence too, which adds up to 0.2 s and a round trip to such an election. A follower whose own link alone is bad no longer moves the leader; its clients move to another member.

## Restarts

| Change | Gain |
| --- | --- |
| A replica that a repair started attaches itself | no second lock, token or sync; it was one mend for each start |
| A silence counts from the primary's miss, and the watch starts again | a hung follower's median, quiet: 1,553 to 1,683 ms before, 1,125 to 1,161 after; the slowest of 30: 2,105 to 2,265, and 1,459 to 1,773 |
| A host that returns is asked about all of its replicas at once | with the row above, 120 replicas back in 0.35 s in place of 1.4, simulated |

The slowest hung follower can't be much under 1.05 s plus a heartbeat, which is 0.4 s for a spare and 0.6 s when idle. Only a missed duty shows when a pause began.
The syncs at a start were left in a row: on these disks its time went to the processor.

## Where that left it

The collapse below has since been [ended](bugs/start-on-two-cores.md). Single runs of a packed start on quiet cores, with every change above:

| Replicas | Cores | Outcome |
| --- | --- | --- |
| 1,500 | 8 | up in 8.4 s, with no failed repair |
| 1,500 | 4 | up in 15.9 s, with no failed repair |
| 1,500 | 2 | not up in 95 s: all had started and 423 of 450 shards had a primary, but 56 followers were killed as hung and 55 terms renewed |
| 11,000 | 32 | not up in 100 s: 10,198 had started and 2,727 of 3,300 shards had a primary; none was killed or replaced |

On two cores, heartbeats, watches and 15 store members seem to fill the processors by themselves: an idle fleet of half the size took 1.9 busy cores. The simulation shows the same limit at 200 µs a step, where agents' leases lapse.
Heartbeats that slow down under a shortage, or one for a whole machine, are the next step.

The large start costs about 250 ms of CPU for each replica, against 45 at most for the small one. It has not been profiled at that size, and the cause is unknown.
