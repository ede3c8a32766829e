# Hosts pace starts, copies and bootstraps

All runs are on 4 cores of a shared virtual machine, on a tmpfs. Other work disturbed them, and each figure is one run.

## The problem

100 PostgreSQL shards did not start on 32 cores. 25 did not start on 4 either: after 90 s, 63 of 75 replicas were ready, and the lab gave up.
The agents' logs had 29 failed bootstraps, all with `the copy stalled at 0/0`, and 23 that succeeded, after 43 s at the median.

There were three causes.

1. Each agent let bootstraps in through a window whose places lapse after 25 ms to 2 s. That suits a question to a silent peer, which costs nothing
   while it waits. A bootstrap costs a processor for all of its time. So all 25 ran `initdb` together.
2. A copy may move no byte for 3 s. A new shard's source has to start its server before it gives the first, and with 25 neighbours that took longer.
   The next attempt took a new term, and threw the followers' work away.
3. The lab allowed a fixed 90 s, though replicas were still becoming ready.

## Options

| Option | Why, or why not |
| --- | --- |
| Windows in the agent that do not lapse | Not built. Six or more agents bootstrap onto one machine, and none knows its size or the others' work. |
| The guard takes a place, by a lock on a file, inside the term change | Not built. The wait would be under the shard's lock and every deadline, and each of those would need an exception. |
| The host grants each agent a number of places | Not built. It needs fewer messages, but shares have to be taken back from agents that are using them. |
| **A ticket at each member's host, taken before the lock** | Chosen. Nothing has begun while it waits, so nothing can time out. Hosts are taken in the order of their names, which rules out a deadlock. |

A start needs no ticket of its own, since the host carries it out. Its request waits at the host for half a second, is answered "queued", and is sent again.
So a hold still stops it in time, and a lone start costs no further round trip. The second agent sees that it is queued, and does not take it over.

A machine's starts are not one message. They are sent all at once over the one connection, each with its own token. One message would save
only their framing, and a start costs a process. It would also need a second path for hosts of 0.3.

A bootstrap's copy may now stand still for 15 s, and its lock is left to its holder for as long. No client waits, and another attempt needs the same replicas.

## What it gained

| 25 shards | Failed bootstraps | All replicas ready |
| --- | --- | --- |
| before | 29 | not in 90 s |
| the queue and the longer patience | 0 | 142 s |
| the same, once an idle replica had become cheap | 0 | 34 s |

The two changes were not timed apart. `TestSlowBootstrapsTakeTurnsAndNoneBeginsAgain` checks each in the simulation.

The queue ends the wasted work, but does not by itself make the start quick. In the second row, 75 idle replicas needed more than the four cores, and the last bootstraps got what was left.
In the third, a shard still costs about 5 core-seconds. Plain servers need 1.2, so the goal of twice that is missed.

## Wrong guesses

- I first allowed 2 starts for each processor, and at least 4. With 4 places, 75 starts took 2.5 s. With 8 they took 0.9 to 1.2 s.
- A reseed that had to wait used to pass to the next rung of its ladder. A ticket always waits for one round trip, so no such reseed ever ran, until
  `TestFollowersThatStillAcknowledgeAreNotReseededTogether` showed it.

## What it costs

A bootstrap takes one more round trip for each member, and a copy one more. With a frozen host, each waits 1.5 s before it goes ahead.
A host of 0.3 has no queue, so an agent of 0.4 sends it all of its starts at once.
