# Where the main job's time goes

`cellmend drill --timetable` makes these tables, and [the manual](../docs/drills.md#where-the-time-goes) says how to read them. [A later entry](full-size-with-pools.md#where-the-time-goes) has the same tables for `08e77f45` on 32 machines.

## `8501e6a8` on 32 machines

This part is an outside measurement, by a model. It used a sampler and a plain fleet of its own, from which `internal/lab/usage` and `experiments/plainfleet` were made.
The machines were virtual, with 8 cores each and PostgreSQL 15.18. Each drill ran once. Times are in ms.

**These were bad machines.** The hypervisor took 7 to 15% of the median machine, and 51 to 63% of the worst. In each drill, seven to ten machines lost a fifth or more. The same drills passed on better machines, on an
earlier commit, so this shows the limit, and does not show a regression. The sampler itself took 2 to 4 of the 256 cores. The drills made their own partitions and power cuts. No acknowledged write was lost, of 64 million.

### The phases

A machine has finished a phase when its slowest repair or outage has ended. "Never" means not before the drill stopped waiting. A repair's time here is wall time, from the end of any lasting fault.

| Phase | Limit | Typical | Slowest 1% | Half of the machines | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| **1,000 PostgreSQL shards of 1 MiB, offered 60,000 writes a second.** 27,027 were acknowledged. P1 broke 23 times, with 57 needless failovers. | | | | | | |
| **wrong setting, global store dead** (4,135) | 20 | 243 | 37,470 | 1,292 | never | never |
| standby killed (136) | 80 | 1,198 | 20,355 | 1,548 | 9,313 | 23,818 |
| primary killed: outage (143) | 80 | 1,853 | 9,103 | 2,886 | 8,834 | 30,578 |
| a cell cut off: outage (195) | 1,300 | 5,257 | 58,591 | 10,004 | 31,326 | 58,938 |
| a cell loses power: outage (284) | 1,300 | 9,271 | 33,555 | 22,639 | 33,855 | 33,855 |
| its replicas return (743) | 1,000 | 10,569 | 26,027 | 15,900 | 31,056 | 31,056 |
| **3,600 simdb shards, offered 410,000.** 388,743 were acknowledged. P1 broke 110 times, with 104 needless failovers. | | | | | | |
| **wrong setting, global store silent** (1,201) | 10 | 83 | 9,993 | 336 | 8,724 | 24,572 |
| primary killed: outage (1,164) | 30 | 503 | 3,400 | 1,376 | 3,302 | 6,545 |

The limits are estimates for idle machines, with a round trip R of 2 ms and a sync S of 0.5. A PostgreSQL setting is 13 by hand, plus 3R + 2S. A start is 71 by hand, plus 4R. A failover is 55, plus 12R.
A lost cell adds the second of silence, and a machine's 31 promotions of 85 ms of processor on all cores that remain. A return is 94 starts of 71 ms on 8 cores. simdb's are 4R + 4S, and 10R + 5S + 2 commits + 3 handshakes.

### What the machines did meanwhile

Cores, of 256, while settings were being broken. The span covers the whole phase, since the 90% mark never came.

| | PostgreSQL | simdb |
| --- | --- | --- |
| computing | 171 | 132 |
| of that: guards; servers; gateways; clients; agents | 85; 36; 7; 15; 2 | 104 in replicas; 17 in clients; 6 in agents |
| sending: the network's tunnels, and interrupts | 24 | 27 |
| idle, waiting for the disk | 4 | 3 |
| idle | 27 | 49 |
| taken by the hypervisor | 29 | 44 |
| threads waiting for a processor, on average | about 1,700, of which guards had 985 | about 1,200 |
| a round trip between machines, median; on the worst | 16; 63 | 18; 104 |
| a sync, median; on the worst | 1.5; 14 | 1.8; 10 |

A process's cores include time that was stolen while it ran, so the parts add up to more than the whole.

**The machines were busy, and the guards were half of it.** Deciding is not the cost. A wrong setting was noticed after 53 ms at the median, changed after 72, and the replica followed after 99.
At p99 it followed after 1.6 s. The rest is the wait for one ordinary write to get through. A killed primary's successor had its term after 490 ms, and its first write came 1.4 s later.

### Why the last were last

| The broken replica's machine | Machines | Repairs | Typical | Slowest 1% | Over 5 s |
| --- | --- | --- | --- | --- | --- |
| lost a fifth or more to the hypervisor | 7 | 835 | 836 | never | 259 |
| did not, but was under 8% idle | 9 | 1,208 | 478 | 4,424 | 10 |
| had 8% idle or more | 16 | 2,092 | 146 | 812 | 0 |

So the tail is slower machines first, and then machines with more work. Agents moved 279 primaries off sick machines, which did not get P1 back. Another 154 term changes were for stalled disks, some before the load began.

### Beside plain servers

The same machines ran 3,000 plain servers, with quorum commit and TLS, and clients that connect directly. A script broke standbys' sources and mended them at once, as a perfect controller would.
Both sides had 16 connections for each shard. The clients and probes are different programs, and plain's run lost more to the hypervisor.

| Offered | Plain: acknowledged | Its servers' cores | Mended by hand: typical; slowest 1% | cellmend: cores of servers, guards and gateways | Its repair: typical; slowest 1% |
| --- | --- | --- | --- | --- | --- |
| 15,000 | all | 36 | 112; 1,344 | 79 | 103; 3,227 |
| 30,000 | 29,700 | 56 | 139; 1,475 | 101 | 129; 12,253 |
| 45,000 | 41,900 | 69 | 187; 2,640 | 115 | 150; never |
| 60,000 | 53,400 | 81 | 206; 2,793 | 120 | 186; 43,906 |
| 120,000 | 89,800 | 107 | 331; 4,404 | 125 | 322; 18,856 |
| 180,000 | 106,800 | 116 | 510; never | not run | |

Over the first five steps, plain acknowledged 4.60 of 5.40 million writes, or 85%. cellmend acknowledged 2.99 of 5.88 million, or 51%; its last step was 4 s longer. At 15,000 a second the guards took 55 cores, and woke 39 times for each write.
The hottest shard is offered 4% of the load, which 16 connections can't carry at these round trips. That costs both sides some writes.

### One quiet machine

`drills/postgres-fleet.yaml --size one-machine` has 200 shards at 4,000 writes a second, on a tmpfs. The builds ran in turn. The first run of `92c9a090` lost the most time to the hypervisor, and had two needless failovers.

| | `92c9a090` | `8501e6a8` |
| --- | --- | --- |
| wrong setting: p99 | 91; 51; 41 | 78; 67; 90 |
| standby killed: median | 223; 179; 169 | 198; 200; 211 |
| primary killed: median | 340; 225; 213 | 294; 288; 297 |
| a cell cut off: slowest | 4,536; 3,317; 3,593 | 4,425; 4,268; 4,244 |
| a cell loses power: slowest outage | 4,896; 4,162; 5,015 | 5,567; 5,472; 5,696 |
| its slowest replica is back | 6,995; 5,590; 5,966 | 6,435; 6,107; 6,726 |
| **replicas' cores, 4 to 10 s into the load** | 7.8; 9.1; 8.4 | **14.5; 14.3; 14.5** |
| simdb's `headline`: p99 | 261; 14; 9 | 13; 9; 11 |

The replicas' cost rose by 70% between them. The cause was not traced. The checks of files after a start are a likely one.

## One machine, with the first steps of the lean path

These are single runs of `cellmend drill FILE --size one-machine --timetable`, with the product of `6335c77f`, on an idle machine of 32 cores and a tmpfs. Every promise held, and no failover was needless.
With one machine, half, 90% and the last of the machines finish together, at the slowest repair. The limits are the estimates above, less the round trips, which here take 0.2 ms. A sync takes 0.1 ms.
Cores are counted until 90% of a phase had ended, and nothing waited for a disk.

| Phase | Limit, ms | Typical | Slowest 1% | The last | Computing | Interrupts | Idle | Stolen | Replicas' guards: cores; threads queued |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **`postgres-fleet`: 200 shards, 4,000 writes a second** | | | | | | | | | |
| wrong setting, global store dead (1,050) | 13 | 95 | 586 | 1,986 | 25.7 | 0.7 | 4.7 | 0.9 | 12.7; 63 |
| standby killed (35) | 71 | 412 | 598 | 598 | 20.6 | 0.7 | 10.5 | 0.2 | 11.7; 28 |
| primary killed: outage (40) | 55 | 374 | 594 | 594 | 21.2 | 0.7 | 10.0 | 0.2 | 11.7; 24 |
| a cell cut off: outage (42) | 1,150 | 3,803 | 5,429 | 5,429 | 26.1 | 1.0 | 4.8 | 0.1 | 11.7; 62 |
| a cell loses power: outage (67) | 1,150 | 5,823 | 7,297 | 7,297 | 25.9 | 1.0 | 4.5 | 0.6 | 10.7; 93 |
| its replicas return (150) | 400 | 6,618 | 9,159 | 9,159 | 30.6 | 0.6 | 0.6 | 0.2 | 13.3; 237 |
| **`headline`: 450 simdb shards, 5,500 writes a second** | | | | | | | | | |
| wrong setting, global store down (1,041) | about 1 | 2.9 | 12.9 | 30 | 9.9 | 1.5 | 17.4 | 3.2 | 7.5; 2.5 |
| primary killed: outage (521) | about 8 | 36 | 94 | 94 | 15.0 | 1.2 | 14.6 | 1.2 | 7.9; 10 |

**The machine is busy, and the guards are still half of it.** Backends take 2 to 4 cores, and the gateways about one, with up to 52 threads queued.
The last repairs were last because they waited for a processor. Deciding is quick: a killed primary's successor had its term after 65 ms, and took its first write at 374.
When a cell was cut off, the terms had changed after 1.2 s, and the typical first write came 2.6 s later. So what stands in the way is the promotion, the clients' logins and the guards' cost, in that order of time.

**The timetable itself costs time at this size.** It reads several thousand threads' counts every 2 s. Its cost was not measured by itself, but these repairs were slower than [those of runs without it](release-against-lean-path.md),
so take speeds from those. Its first sample came seconds late, which made the cores of the span `loaded` too low. Shares now go by the time that the samples cover.
