# Failovers for stalled and slow disks

## The question

On 32 machines, up to 29 primaries a run were deposed as `primary-disk-stalled` before any load began. On one machine, with 66 replicas on one real disk, none is.
What do the members' disks and machines show at that moment, when each machine has a disk of its own and starts 94 servers? Eight machines of 8 cores have that density.

## The answer

A model made one run of 250 shards, with agents that logged all that they knew at each term change. One machine's drill gave up while it filled its shards, and took its host along, so the run has no verdict.

31 primaries were deposed for stalled disks, all on one machine, within two seconds. **Its disk had really stopped.** The kernel counted next to no bytes written for about 4 s, and its replicas' syncs took up to 6.8 s.
Their followers were syncing in 11 ms or less. So our guess, that all members found their disks slow alike, was wrong for these. Each failover cut an outage of about 7 s to about 1.

The drill knew only of the stalls that it had injected. It now syncs a file on each machine's disk, and counts apart a failover from a disk that it saw stall for a second to one that it did not.
Such a failover was excused at first. A review showed that this could hide one that came after the stall, or that the fleet's own writes caused, so it still counts as needless.

One run can't show that all the earlier failovers were of this kind. The 41 replacements for stalled disks did not repeat, and are not traced.

## Disks that are slow alike

The simulation does move primaries among disks that share their slow spells. With [the unsynced record](term-change-syncs.md), 3 of 60 seeds of `TestADiskThatAllMembersShareMovesNoPrimary` did. The comparison was unfair in two ways.

- A primary was judged by its latest sync, and a follower by its mean.
- A follower's sync that had not ended counted for as long as it had taken so far. At a recheck that is 100 ms, though it went on for 2 s.

| A member's disk is in doubt if | Seeds that fail |
| --- | --- |
| never, as before | 3 |
| its worst of the last 10 s is over half of the primary's time, and every other member's is too | 3 |
| the same, and every write quorum has such a member | 2 |
| **its worst is over a quarter of the primary's and over 100 ms, or a sync of over 50 ms is under way, and every write quorum has such a member** | 0 |

With no write quorum that is free of doubt, the primary has 5 s more. That is what a real stall now costs just after its followers' disks have been slow. An older replica reports neither figure, and is judged as before.

## Two other kinds

`quicker-member-keeps-clients-out` had one member with a slow disk and one with a closed port. `primary-slow` already passed over a member that no client could reach, but `primary-stalled` moved to it, and `primary-port-closed` moved away again.
Both now pass it over, and the planner ranks it last among members whose databases work.

In [an overload](sick-machines.md#overload), a primary was moved as `primary-slow` for round trips of 200 ms. Its machine was full, and hundreds of clients were logging in. We infer that its guard was waiting for a processor, in waits too short to slow its timers.
A guard now reports when it has queued for over half of the time, and on a busy machine only its disk is then believed. A bad link leaves a primary with little to do, so it is still found. That failover was seen once, and only a unit test shows the rule.
