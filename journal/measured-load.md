# Placing by measured load

## The problem

Placement, the planner and `rebalance` counted replicas. In [the full fleet](full-size-with-pools.md) the hottest shard is offered forty times the mean, so equal counts are unequal loads.
An operator could not see which shard filled a machine, or choose where a replica went.

## Who measures

| Option | Verdict |
| --- | --- |
| Each guard reports its own time and its server's | Not built. Every engine would need the code, a guard in a node can't tell its own time, and an idle guard would have one more thing to wake for. |
| A cgroup for each replica | Not built. Hosts run without the right to make them, as in a pod. |
| **The host reads each replica's family of processes, every 5 s, when an agent asks** | Built. It follows the kernel's lists of children, so its cost does not grow with the machine's other processes. |

In a node, the first version put each server down to the replica whose directory its command line named. PostgreSQL's names none, and a shard that kept a processor busy showed 0.00.
The case `hot-shard-gets-room` found that. A server now belongs to the replica in whose data it works. The node's own time is divided as its servers' is.
simdb has no server, so its replicas in a node get equal shares, and only their write rates tell them apart.

## From measurements to weights

Balancing on the raw figures would move shards for noise, and would break what users rely on: after `rebalance`, an evenly loaded fleet has even counts.
So a replica weighs one, unless it takes at least 2.5 times the median. We first took the median only among replicas that took anything. A single busy shard among idle ones was then its own median, and weighed one.
The simulation's test showed that.

Three rules keep moves from undoing each other.

- A move must gain an eighth of its source's measured weight beyond breaking even. With no hot shard that is zero, and the plan is the old one.
- One run of `rebalance` keeps the weights of its first look. A copy is work, and a new replica has no figures, so a plan that followed each look might not end.
- Agents move a hot shard's neighbours only after the same replica has been the hot one for 30 s, and never move the hot one. A primary that was moved stays for ten minutes.

The last rule means that the drills' load, whose hot shards change every 10 s, moves nothing. We think that is right, since a switchover costs its clients more than 10 s of a busy machine would.

## A lost cell's primaries

Sending each to the emptiest machine would send them all there, since machines are measured twice a second and the failovers come at once.
Equal candidates were already ordered by a hash. That hash is now weighted by each machine's idle time, in quarters, so each machine gets primaries in proportion to its room. With equal room the order is unchanged.

## The pin

A pin could be a third kind of hold, which an operator could end by itself. But it would outlive its replica, and earlier builds would show it as a hold.
It is a field of the replica's registration instead, so it ends with the replica. In return it can't be ended without a replacement.

## What was measured

In `cases/fixed/hot-shard-gets-room`, one of twelve PostgreSQL shards runs a busy loop. It showed as 1.01 processors, and the others as 0.02 or less, with guards in nodes.
`rebalance` moved its one neighbouring primary and then had nothing to do, and `rebalance --replicas` moved five or six replicas and left the pinned one.

No run has measured what any of this gains in throughput or repair time. The weighted choice has run only in the simulation.
In one run on PostgreSQL, a host with a core of its own led three shards, of which one ran a busy loop. About a minute later the other two had moved, both to the same host, and the hot one stayed.
