# The full fleet, with quicker promotions, pools and gated commits

## The questions

One machine of 32 cores can't answer these, since it has no network between its replicas, and carries a fifteenth of the load.

1. What share of the writes do 1,000 shards on 32 machines acknowledge as the load rises to 120,000 a second, beside the release and plain servers on the same machines?
2. Do gated commits and pools raise that share?
3. Do the quicker failovers of one machine hold at that size, and do 200,000 pooled connections work at all?

## The answers

1. With its defaults, cellmend acknowledged 65% and 49% of the writes. The release acknowledged 47%, and plain servers 89% and 85%. The run of 49% had about the release's steal, so **these runs don't show a gain from the defaults**.
2. Gated commits gave 63%, which is within that spread. With guards that also share processes it was 68%, and **that was the only run that passed**: every promise held, and no failover was needless.
   Its wrong settings took 106 ms at the median and 2,490 at p99, where the release took 180 and 27,642. It is one run, on machines that lost less time than the release's did, so it needs repeating. Pools ran only with the crowd, and did worse.
3. No. A killed primary's typical outage was 1,448 ms, against a goal of 160. All 200,000 clients did connect, but that run acknowledged 45% of its writes, and its drill fell far behind.

## The machines

A model made these runs, each once, one after another. All but the first were on 32 virtual machines of 8 cores with PostgreSQL 15. Shards had at most 1 MiB of rows. Times are in ms.
**These were bad machines, and they were not equally bad from one run to the next.** Only run 12 kept P1, so no other run's figures count toward a goal. A small difference between two runs means nothing.
One machine lost 52 to 72% of its time to the hypervisor in runs 3, 6 and 7. It was replaced before run 8.

The release is `8501e6a8`, with only a fix to the addresses that its lab gives to gateways. Both newer builds wrote a failover's record with no sync, which [has since been taken out](term-change-syncs.md), so today's failovers have more syncs than these.
`rising` is `experiments/plainfleet/rising.yaml`, which kills the global store and raises the load from 15,000 to 120,000 writes a second.
`fleet` and `pooled` are `drills/postgres-fleet.yaml` and `drills/postgres-pooled.yaml`, at 60,000 a second. [The drills' page](../docs/drills.md#on-several-machines) has the commands.

## Every run

Steal is the share of a machine's time that the hypervisor took. For a drill it covers the whole run, with the start and the read-back.

| Run | Build and drill | Steal, %: range; median; machines over 20 | Writes acknowledged | P1 broken, times | Needless failovers | Moves off sick machines |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `08e77f45`, `pooled`: a rehearsal with 40 shards on 8 machines of 2 cores, which was overloaded | about 10 in all | 35% | 31 | 4 | |
| 2 | `08e77f45`, `rising` | 1 to 51; 9; 5 | 65% | 80 | 29 | 105 |
| 3 | the release, `rising` | 72 on the worst | It never began, since only 27 machines came up in time. | | | |
| 4, 5 | plain servers | | They did not start, for a bug in `plainfleet` that is now fixed. | | | |
| 6 | plain servers | 0 to 55; 11; 6 | 89% | | | |
| 7 | `08e77f45`, `fleet` | 1 to 60; 11; 5 | 59% | 84 | 1 | 357 |
| 8 | the release, `rising` | 0 to 39; 16; 12 | 47% | 186 | 0 | 243 |
| 9 | `eb4d088b`, `rising`, with gated commits | 1 to 46; 15; 7 | 63% | 43 | 8 | 201 |
| 10 | `eb4d088b`, `pooled` | 0 to 44; 8; 6 | 45% | 544 | 90 | 240 |
| 11 | `eb4d088b`, `rising` | 1 to 41; 14; 12 | 49% | 131 | 10 | 156 |
| 12 | `eb4d088b`, `rising`, with gated commits and shared processes | 2 to 53; 12; 6 | 68% | **0** | **0** | 121 |
| 13 | plain servers | 0 to 54; 14; 8 | 85% | | | |

P2 to P5 held in every drill that began, and no acknowledged write was found lost. In run 7 a limit on the run's time cut six machines' read-back, so P5 is not fully judged there.
Gated commits are `cellmend.commit_wait: guard`, and shared processes are `guards-per-node: 16`.

## The rising load

Each step lasts 20 s. A cell has the thousands of writes acknowledged a second, and then a wrong setting's typical repair and slowest 1%. Repairs whose clock was stopped are left out here.
The drills count a write in the step in which it ended, and plain servers in the one in which it was due.

| Run | Offered 15,000 | 30,000 | 45,000 | 60,000 | 120,000 |
| --- | --- | --- | --- | --- | --- |
| 8, the release | 13; 127; 3,497 | 22; 164; never | 27; 188; never | 28; 200; 28,562 | 36; 308; 11,589 |
| 2, defaults | 14; 82; 1,295 | 25; 115; 17,207 | 34; 119; never | 43; 116; 4,803 | 54; 216; 14,860 |
| 11, defaults | 14; 116; 2,719 | 24; 167; 2,051 | 32; 157; 26,104 | 33; 202; never | 30; 302; 18,147 |
| 9, gated | 14; 101; 1,504 | 25; 129; 5,650 | 36; 138; 2,466 | 42; 175; 34,329 | 51; 261; 18,770 |
| 12, gated and shared | 14; 74; 697 | 27; 88; 827 | 39; 91; 923 | 46; 113; 1,423 | 56; 222; 8,374 |
| 6, plain, mended by hand | 15; 111; 2,546 | 30; 127; 2,163 | 44; 133; 5,977 | 54; 187; 6,044 | 97; 287; never |
| 13, plain, mended by hand | 15; 104; 898 | 28; 167; 1,341 | 41; 181; 1,713 | 53; 224; 2,558 | 93; 433; 3,199 |

The comparison is kind to plain servers. Their clients connect directly, write only values of 100 bytes, and keep the same hot shards. The drills' clients send a mix of requests through gateways, and their hot shards move every 10 s.

## Where the time goes

This is run 7: `08e77f45` with its defaults, offered 60,000 writes a second, with `--timetable`, which costs some time itself. [The earlier tables](where-the-time-goes.md) say how the limits were estimated.
A machine has finished a phase when its slowest repair or outage has ended. The last column is from those tables, so it is of other machines, which were about as bad.

| Phase | Limit | Typical | Slowest 1% | Half of the machines | 90% | The last | The release's typical |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **wrong setting, global store dead** (4,105) | 20 | 211 | 38,086 | 1,076 | 11,324 | never | 243 |
| standby killed (135) | 80 | 960 | 13,614 | 1,317 | 7,478 | 13,614 | 1,198 |
| primary killed: outage (149) | 80 | 1,448 | 23,144 | 1,819 | 5,715 | 23,144 | 1,853 |
| a cell cut off: outage (250) | 1,300 | 4,355 | 16,933 | 4,641 | 12,132 | 16,933 | 5,257 |
| a cell loses power: outage (305) | 1,300 | 7,368 | 26,135 | 15,913 | 26,135 | 26,135 | 9,271 |
| its replicas return (710) | 1,000 | 11,410 | never | 13,349 | never | never | 10,569 |

So the typical case takes 3 to 18 times its limit. These are the cores, of 256, until 90% of each phase had ended. A process's cores include time that was stolen while it ran.

| Phase | Computing | Interrupts | On disk | Idle | Stolen | Guards: cores; threads queued | Round trip | Sync |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load alone | 143 | 9 | 7 | 50 | 45 | 62; 347 | 12 | 1.7 |
| wrong setting | 170 | 9 | 5 | 34 | 37 | 67; 595 | 18 | 2.2 |
| standby killed | 158 | 9 | 5 | 42 | 41 | 66; 598 | 17 | 1.9 |
| primary killed | 170 | 9 | 5 | 36 | 35 | 68; 594 | 15 | 2.0 |
| a cell cut off | 171 | 8 | 3 | 39 | 35 | 65; 736 | 18 | 2.1 |
| a cell loses power | 179 | 8 | 3 | 32 | 33 | 65; 1,094 | 26 | 2.6 |
| its replicas return | 182 | 8 | 3 | 29 | 33 | 71; 1,232 | 26 | 2.7 |

While settings were being broken, backends took 24 cores, the drill 17, the kernel's threads 12 and gateways 9. Other processes took 21, and they include the tunnels that carry the network.

| The broken replica's machine, by its steal under load | Machines | Wrong settings | Typical | Slowest 1% | Over 5 s |
| --- | --- | --- | --- | --- | --- |
| under 10% | 15 | 1,982 | 155 | 2,503 | 1 |
| 10 to 19% | 9 | 1,182 | 177 | 14,309 | 44 |
| 20% or more | 8 | 957 | 753 | never | 184 |

The last three machines to mend their settings were 2 to 3% idle, and had lost 61, 16 and 33% to the hypervisor.

## 200,000 pooled connections

Run 10 connected all 200,000 idle clients, through 44 gateways, within about 80 s. They had to connect again 7,304 times in a run that killed primaries, cut a cell off and cut another's power.
Each process could open 20,000 files, for which a gateway allows 12,500 pooled sessions. The one that was looked at had 9,855 files open. The gateways had 9.6 GB in all.

**Under load it was the worst of the full runs, though its median machine lost the least time.** The table sets it beside run 7, which has no pools and no crowd, and whose clients open up to 4 connections from each cell to a hot shard, not 32.

| | Run 7 | Run 10 |
| --- | --- | --- |
| writes acknowledged; a write's median | 59%; 285 | 45%; 554 |
| wrong setting: typical; slowest 1% | 211; 38,086 | 822; never |
| primary killed: typical outage | 1,448 | 1,907 |
| cores computing, while settings were broken | 170 | 190 |
| of those: guards; backends; gateways; the drill | 67; 24; 9; 17 | 65; 23; 19; 21 |
| a round trip between machines, then | 18 | 27 |
| the drill's own memory, GB | 6.5 | 57 |
| machines whose drill broke its last setting over 10 s late | 1 | 20 |

Pools saved the guards and backends nothing here, and the gateways' cost doubled. But **this run measures the drill as much as the product**. Its processes fell up to 84 s behind their timeline, and 843 faults were skipped.
The same processes are the clients and time the repairs. Why they fell behind was not traced. The logs of the hosts, gateways and stores that were read during the run showed no limit being reached. The guards' logs were not read.

## What stands in the way

- **The guards' cost.** In run 7 they took 67 cores to the backends' 24, and woke 800,000 times a second, for about 35,000 writes. At 15,000 writes a second, replicas and gateways took 100 and 106 cores with the defaults, 121 in the release, 101 gated, and 90 in run 12. Those counts include stolen time.
- **Waiting for a processor.** About 600 of the guards' threads were queued, and a round trip between machines took 18 ms, where the limits assume 2. A sync took 2 ms, and 5 cores waited for a disk, so the disk is not the typical cost.
  A killed primary's successor had its term after 429 ms, and took its first write a second later.
- **Hot shards.** In run 12 the ten busiest shards had 11% of their writes acknowledged, the next 90 had 37%, and the other 900 had 81%. Runs 2 and 9 were alike.
  At 120,000 a second the hottest is offered about 5,000, and its 16 connections would carry that only at 3 ms a write. The median write took 56. Connections are likely to be the limit there, but no run of `rising` had more.
- **The worst machines make the tail.** In run 7, 184 of the 229 repairs of a setting that took over 5 s were on the eight machines that lost a fifth or more. In run 12 it was 74 of 109.
  Run 2 is the exception: 226 of its 323 were on machines that lost under a tenth, and its agents replaced 41 replicas for stalled disks.
- **Needless failovers while the fleet starts.** Those that were looked at in runs 2, 9 and 11 came before the load began, for a disk that seemed stalled.

The next thing to run is run 12 again, in turn with the defaults, and then shared processes without gated commits.
