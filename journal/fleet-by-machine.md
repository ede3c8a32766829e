# The brief's fleet, judged by machine

## The question for many machines

On one machine, `overload-goodput` and `return-beside-silence` pass. But all its hosts share one set of processors, so none can be sick beside a well one,
and it has no hypervisor that takes a different share from each. Version 0.3 carried the brief's fleet on 32 machines with hundreds of unexplained
term changes, and collapsed on 16. Do verdicts, pushed routes and bounded queues end that, and what is the fewest of 32, 24 and 16 machines that carries the load?

## The runs

Each row is one run of `drills/full-fleet.yaml --size full`, offered 410,000 writes a second, on machines of 8 cores. Version 0.3 was not run beside them. Times are in ms.
"Steal" is the hypervisor's mean share of all the machines, and of the worst. In all but the first run, a destroyed machine was cut off and left without power, so that its history could be read.

| Build | Machines; steal | Writes a second | Wrong setting, store silent: median, p99 | Primary killed | Cut: slowest | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `cb4bed6` | 32; 5%, 18% | 402,325 | 47, 153 | 227 | 3,075 | No breach, but the two destroyed machines' histories were missing. 78 failovers were unexplained. The 20 that are listed were in those machines' cell, where about 75 kills went unrecorded. |
| `cb4bed6` | 24; 5%, 24% | 397,046 | 59, 758 | 279 | 4,292 | P1 broke: replacements took up to 30.7 s. There were 330 needless failovers. A few shards were not read back. |
| `cb4bed6` | 16; 4%, 10% | 237,272 | 116, 16,037 | 23,821 | 78,000 | P1 broke, and 830 replacements never ended. Shards ended with no primary. The clients left 17 million writes unsent. |
| `dee62ff` | 32; 14%, 45% | not counted | 94, 781 | 520 | 5,915 | A machine was lost for real, and the run was ended before it was judged. |
| `dee62ff` | 24; 12%, 41% | not counted | 93, 709 | 679 | 15,688 | P1 broke, 43 outages had no recorded end, and `status` called shards healthy that took no write from a new client. It was ended during its reading back. |

No run showed a lost write, but none judged P5 in full.

Between the two builds, a rule went that delayed a lost machine's replacements by 9 s, and agents began up to 256 failovers at once. On 32 machines the median replacement fell from 18.5 s to 14.3.
All else was worse. The second set of machines had over twice the steal, so these runs can't tell that from a regression. The two builds must run in turn on the same machines.

On 16 machines a failover waits for the global store, whose members shared full machines. Its lock took 1 to 2 s and its commit 0.5 to 0.9, while each step among the replicas took under 0.25.

## The second question: is 0.4 better than 0.3 on the same machines?

The runs above never had 0.3 beside them, and can't tell a regression from a worse set of machines. One machine can't answer this, since it holds an eighth of the fleet,
and has no network. So both versions run in turn on one set of 32 machines, the fewest that 0.3 can carry the load on. One pair comes first, while there is time to fix
what it shows. The released code then gets its own runs, with the thousand PostgreSQL shards, and with 24 and 16 of the same machines.

The first pair showed nothing to fix, so the runs on 24 and 16 machines followed it at once, on the same build. The drill itself destroyed its two machines this time, so every history was read.

| Build | Machines; steal | Writes a second | Wrong setting, store silent: median, p99 | Primary killed | Cut: slowest | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `db59147b` | 32; 6%, 22% | 403,166 | 45, 148 | 238 | 3,009 | It passed, with no needless failover. |
| 0.3 | 32; 6%, 19% | 399,624 | 46, 146 | 255 | 2,690 | P1 to P5 held. There were 139 needless failovers. |
| `db59147b` | 24; 6%, 23% | 397,565 | 56, 277 | 328 | 4,509 | P1 to P5 held. There were 116 needless failovers. The clients left 248,000 writes unsent. |
| `db59147b` | 16; 6%, 12% | 193,558 | 417, 16,761 | 3,305 | 88,000 | P1 broke, and P5 was not judged, since shards ended with no primary. There were 306 needless failovers, and 23 million unsent writes. |
| 0.3 | another 32; 3%, 13% | 400,681 | 43, 308 | 191 | 2,980 | P1 broke once, by a replacement of 30.07 s. There were 201 needless failovers. |
| `d368001a` | those 32; 2%, 6% | 403,645 | 38, 167 | 187 | 2,415 | It passed, with no needless failover. |

A third pair was planned, and there was no time for it. A cut from outside is timed from when another machine sees it land. In the last run the median was 122 ms, so that clock began late, and 2,415 may be low.

So the worse runs of `dee62ff` probably came from their machines: with the same steal as `cb4bed6` had, the figures are the same. A destroyed machine's replacements took 11.2 s at the median, against 0.3's 21.6.

### What the misses are made of

Beside the last two runs, a probe on each machine timed a sync, a TCP connection to another machine, and a sleep, twice a second.

- **On 32 machines, the round trips.** A wrong setting is put right after 13 ms at the median, and the replica follows after 19. The other 26 ms are an ordinary write, whose own median under this load is 41. At p99 the three are 52, 69 and 148.
  A killed primary's successor is promoted after 168 ms, and its client's first write takes 70 more.
- **On 24, machines that really stopped answering.** As the load began, one machine took 1.0 s to sync and 2.2 s to connect. Its cell's primaries were deposed as silent 66 times in the next seconds, and a drain for `machine-sick` took 81 more. The drill excuses only stolen time, so it counts the silent ones as needless.
  About 40 more came after a third of a cell had been destroyed, when another machine's connections took 1 to 1.8 s.
- **On 16, the machines' network.** A connection took 8 to 100 ms at the median, and 1.6 s on the worst machine. On six machines some took the probe's whole 3 s. Syncs took 0 to 46 ms, and sleeps ended 0 to 11 ms late, at the median.
  These machines carry their traffic in a user process, which shares their full processors. So the global store waited chiefly for the network, and not for its disk.
  The drill also saw `status` call shards healthy that took no write from a new client. All 25 such reports came from clients on four of those six machines, so their own network is the likely cause. That is not proved.

## Needless failovers at `db59147b`

On 24 machines there were 116. The agents' logs show 66 for `primary-silent` between 4 and 9 s, before any fault of a primary. All 20 that the report lists are among them, and left cell d.
The hypervisor then took up to 65% of one machine there, which was called sick at 6.9 s and drained. The other 50 were not traced.
