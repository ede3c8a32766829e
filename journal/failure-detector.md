# The failure detector

## At the floor

Version 0.1 took 1.9 s to find a silent primary: two calls in a row had to time out. The timeout was both the end of a request and the evidence of a
death, so it could not be shortened without ending streams under load. The floor is the pause that must be ridden out, which is a second.

The two are now apart (internal/guard/detector). An answer that is 50 ms late starts a doubt, and the call goes on. The follower probes ten times a second, and any answer ends the
doubt. A second after the answer was due it probes on a new connection, since TCP is slow to find that a cut has healed, and 50 ms later the primary is silent.
The agent's recheck does not repeat a probe that has only just failed.

That leaves the time between the fault and the first answer that is due, which is a heartbeat. Three things shorten it with no cost to an idle shard.
The followers of the write quorum are held for 100 ms, not 400, for a second after a write. One that doubts tells the others, so spares keep their slow heartbeat.
And a client that asks a follower for a newer record starts a doubt too.

Heartbeats of 100 ms for every stream were dropped on paper: they would multiply an idle replica's work by four.

## For each stream, or for each pair of machines

The rival (experiments/detector/liveness) has a heartbeat of 100 ms between each pair of hosts, and one of 2 s on each stream. A late host only starts a doubt in the replicas that follow
a primary there, so a frozen host deposes nobody. `go run ./experiments/detector -seeds 100`, on three machines with one shard of three and 8 writes a second:

| | for each stream | for each pair of machines |
| --- | --- | --- |
| machine cut off, busy shard: median and worst, s | 1.12, 1.16 | 1.12, 1.16 |
| the same, idle | 1.16, 1.26 | 1.10, 1.16 |
| only the process frozen, busy shard | 1.12, 1.16 | 1.94, 2.98 |
| 100 pauses and a death: seconds without writes, and needless term changes | 17.4, 2.3 | 20.3, 1.4 |
| term changes for a frozen host, or for pauses of under a second | 0 | 0 |
| requests a second for each shard: idle, busy | 5, 17 | 1, 9.5 |
| requests a second for each pair of machines | 0 | 20 |

The rival sends fewer messages once there are more than five shards for each pair of machines, and is a little quicker for an idle shard. But it can't see one process stop, and a pause is nearly
always of one process. To meet 1.25 s for that it needs the streams' heartbeats as well, and then saves nothing. So the streams won. Whether a host could watch its own replicas closely enough was not tried.
The two followers' heartbeats were out of step in these runs. When they are in step, an idle shard with no waiting client takes up to 1.46 s.

Side by side with 0.1, an idle replica then cost 0.099% of a core against 0.075%. Taking parts out showed 0.009 for trying the port, 0.007 for the timers that start a doubt, and 0.005 for probing the disk.
To pay for those, a shard with no write for 5 s has heartbeats of 600 ms. That came after the table above, and makes its idle figures 3.3 requests a second, and up to 1.66 s.

## What each failover-after costs

| `failover-after` | Outage of a busy shard, median and worst | 100 pauses and a death: seconds without writes | Needless failovers in those | Needless failovers in a minute of starved CPU | Requests a second in a shard of three: idle, and at 8 writes a second |
| --- | --- | --- | --- | --- | --- |
| `200ms` | 0.25 s, 0.27 s | 12.1 | 14.7 | 5.3 | 25, 41 |
| `500ms` | 0.61 s, 0.66 s | 15.3 | 4.8 | 0.25 | 10, 20 |
| `1s` | 1.12 s, 1.16 s | 17.4 | 2.3 | 0 | 3.3, 17 |
| `2s` | 2.36 s, 2.50 s | 20.3 | 1.0 | 0 | 3.3, 17 |

These are from 100 simulated runs of each, by `go run ./experiments/detector -seeds 100`. A fifth of the pauses are over 200 ms, and one in 36 is over a second.
A starved replica stalls for 150 ms on average, between runs of 300 ms. A simulated failover takes about 10 ms. On PostgreSQL each one also ends
every session and rewinds the old primary, so a short wait gains less there.

- The outage grows by five round trips between the primary and its followers.
- A shard that has had no write for a second has slower heartbeats, which adds up to 0.3 s, or 0.5 s after five seconds with none. The Go client and the gateway cut that short, by telling the followers when they wait. The client also says how long it has waited, which takes off the last heartbeat too.
- Agents pass the setting to the replicas of their own cell, within 2 s. A replica that starts in a cell with no agent uses `1s`.
- A long wait delays the failover, not the report: a shard whose primary has stood still for about 2 s is shown as down. One that is only slow is reported that much later.

## Other waits

The adaptive rules, described below, were built again on the new detector, in the same runs:

| | 1 s | mean | peak | patient |
| --- | --- | --- | --- | --- |
| 100 pauses and a death: seconds without writes, and needless term changes | 17.4, 2.3 | 12.3, 14.6 | 15.6, 6.0 | 17.4, 2.1 |
| needless term changes in 1,000 pauses of 0.5 to 1 s | 0 | 1,000 | 1,000 | 0 |
| in 100 minutes of stalls of mean 400 ms | 11 | 88 | 24 | 2 |
| the worst outage after those stalls, s | 1.16 | 1.0 | 5.1 | 5.0 |

By seconds lost alone the shortest wait wins, since a simulated failover costs so little. The default stays at a second because of the promise about pauses, and mean is no better than
simply choosing 200 ms. The price of the floor is 11 needless changes in 100 minutes of heavy stalls, where 0.1 made about 5. Round trips that grow to 1.2 s now cause none, since a late answer counts.

## PostgreSQL's lease

It was a constant 1.25 s, which is now longer than a failover takes. A lease worked out from the primary's own setting would be wrong as soon as an operator shortened the wait while the primary was cut off.
So each fetch says how long its follower promises not to call the primary silent, the follower keeps to that whatever it is told later, and the lease is nine tenths of what a write quorum has promised.
A promise is at most 1.5 s, since a follower that restarts forgets it. Such a follower has not timed its primary, and so waits longer than that.

## Missing a follower

A primary stops listing a follower whose next fetch is a third of a second overdue, which is the agents' hint that it may be hung. A follower with a slow disk is that late with every batch. So the
primary adds twice the longest that this run of it has lately taken, and a slow follower is missed once or twice, not again and again, as long as a turn of its log is under the cap of 1.9 s.

## Version 0.1: a fixed timeout, or one that adapts

A frozen primary closes no connection, so only silence gives it away. In 0.1 a follower calls it silent after two timeouts in a row,
1 s and 0.9 s. That wait is nearly all of the outage, whose goal is 2.5 s at p99. The opposite goal is no failover under overload,
or for a pause of under a second. Could timeouts that follow the observed delays do better on both?

`experiments/detector`, as it was in version 0.1, builds each option into the guard with an overlay. All keep the rule of two timeouts in a row, and the
400 ms heartbeat. An answer's lateness is the time since the one before, less the heartbeat if the request could be held.

| Detector | Allows each request, beyond the heartbeat |
| --- | --- |
| fixed | the product's timeouts |
| short | 200 ms, always. A control, to tell adapting from merely waiting less |
| mean | the smoothed lateness and four deviations, as TCP does; 200 ms to 5 s |
| peak | 1.25 times the worst lateness, which halves in 30 s; 200 ms to 5 s |
| patient | as peak, but never less than fixed |

### In the simulation

`go run ./experiments/detector -seeds 200`. One shard of three replicas has 10 calm seconds, then some trouble in which the primary
never dies, then 5 to 6 calm seconds, and then its primary freezes. "Stalls" stop every replica again and again for a minute, for
exponential times, with up to 600 ms of running between. Round trips grow for 30 s, and stay for 30 s. No run broke a promise.

Needless term changes, summed over 200 runs:

| Trouble | fixed | short | mean | peak | patient |
| --- | --- | --- | --- | --- | --- |
| 10 pauses of 0.1 to 0.5 s | 0 | 0 | 0 | 0 | 0 |
| 10 pauses of 0.5 to 1 s | 0 | 937 | 937 | 154 | 0 |
| stalls of mean 150 ms | 0 | 84 | 51 | 2 | 0 |
| stalls of mean 400 ms | 10 | 419 | 29 | 13 | 0 |
| the same, growing over 30 s | 14 | 317 | 36 | 7 | 1 |
| round trips of 0.5 s | 0 | 0 | 0 | 0 | 0 |
| round trips of 1.2 s | 8 | 401 | 0 | 4 | 0 |

Seconds without writes after the freeze, median and worst:

| After | fixed | short | mean | peak | patient |
| --- | --- | --- | --- | --- | --- |
| calm | 1.9, 2.1 | 0.8, 1.0 | 0.8, 1.0 | 0.8, 1.0 | 1.9, 2.1 |
| pauses of 0.5 to 1 s | 1.9, 2.1 | 0.8, 1.0 | 0.8, 1.0 | 2.2, 3.2 | 2.0, 3.1 |
| stalls of mean 150 ms | 1.9, 2.1 | 0.8, 1.0 | 0.8, 1.0 | 1.9, 4.6 | 2.0, 3.8 |
| stalls of mean 400 ms | 1.9, 2.1 | 0.8, 1.0 | 0.8, 3.0 | 4.1, 8.8 | 4.3, 10.3 |
| round trips of 1.2 s | 1.9, 2.1 | 0.8, 1.0 | 0.8, 1.0 | 0.8, 2.3 | 1.9, 2.3 |

### On real processes

`go run ./experiments/detector -seeds 0 -runs 3 -only Fixed,Mean,Peak,Patient`. Eight shards of three, with their data in memory, on a
shared 32-core virtual machine at a load of 130 to 1,040. The four ran side by side, except in the third overload run, where they took
turns. No run broke a promise.

| Three runs | fixed | mean | peak | patient |
| --- | --- | --- | --- | --- |
| 16 freezes: median outage, s | 1.99, 1.98, 1.97 | 0.86, 0.82, 0.85 | 0.86, 0.83, 0.89 | 1.96, 1.96, 1.94 |
| the worst of them, s | 2.15, 2.14, 2.15 | 1.04, 0.89, 0.96 | 1.03, 1.34, 1.02 | 2.15, 2.11, 2.13 |
| all primaries pause five times for 0.5 to 0.95 s: failovers | 0, 0, 0 | 19, 10, 11 | 9, 7, 0 | 0, 0, 0 |
| 20,000 writes a second offered, and slow disks: failovers | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

### Why fixed stays

It is the only one that keeps both the 2.5 s and the promise about pauses. A detector that has learnt from a calm fleet can't tell the
first pause from a freeze. So mean and peak save 1.1 s of outage by deposing primaries that would have come back. Patient is the real
rival: it made 1 needless change where fixed made 32. But its outage passes 2.5 s after mere sub-second pauses, and reaches 10 s after
heavy stalls. In the stall trials, fixed acknowledged as many writes as patient, about 410 a run, so its needless changes cost little.

### Where fixed loses

- A stall of about 2 s is a freeze to it. With stalls of mean 400 ms it deposed a live primary in 5 to 7% of the runs.
- With round trips of 1.2 s, every fetch times out, and the shard stops taking writes: 216 a run, against 406 to 410 for the three
  that adapt. The timeout is both evidence and the end of the request. Letting a late answer still count might cure that without
  adapting; it was not tried.

### Wrong guesses

- The overload drill was written to separate the detectors, and did not. Between 2 and 13% of the writes failed, yet even
  200 ms caused no failover. Only stopping or delaying the processes told them apart.
- Mean was expected to learn from repeated pauses. It did exactly as short did, since the prompt answers between two pauses wipe out
  what it learnt.
- The first peak had no margin. With growing round trips it timed out, got no more answers to learn from, and did as badly as short:
  10 needless changes in 5 runs. The first patient took a long outage for lateness, and then needed 10.5 s for a freeze. The figures
  above are with a margin of a quarter, and with gaps of over 5 s ignored.

### A shorter silence

The second timeout could be shorter and still ride out a pause of under a second. The same simulation, 200 runs each:

| Second timeout | Worst freeze, s | Needless changes: pauses | stalls of mean 400 ms, at once and growing | round trips of 1.2 s |
| --- | --- | --- | --- | --- |
| 0.9 s | 2.11 | 0 | 18, 5 | 10 |
| 0.8 s | 2.01 | 0 | 22, 10 | 48 |
| 0.7 s | 1.91 | 0 | 30, 21 | 86 |

It stayed at 0.9 s, because the worst case had 200 ms in it that cost nothing to remove. Two followers find the silence up to a
heartbeat apart. After the first, the agent inspected the shard again and again, and waited for the silent primary twice as long each
time, so it heard the second late. In that first half second it now waits 50 ms. [disk-queue.md](disk-queue.md) has the drills' figures.
