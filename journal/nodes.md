# Guards that share a process

## The problem

A guard's cost is that of [waking a cold process](lean-loop.md), and of one runtime, with its monitor and its collector, for each replica. A trial that packed 31 guards into a host's own process took 29% off a write.
That form could not be used: writes stopped with the host, and a guard that hung could not be ended.

## The design

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a host know that a replica runs? | The same lock as before, which the node holds. | Asking the node. A frozen one would not answer, and a new host would need a list of nodes. |
| When has a run ended? | When no goroutine has its profile label, and no descriptor holds a lock on its files. | Trusting each engine's `Close`. The server's log and the audit log each had goroutines that only the end of the process had ended. |
| Who crashed a node? | The label in the runtime's report of the crash. With none, two strikes. | Putting all of its replicas alone at once, which would undo the saving just when the machine is busiest. |
| Which nodes take new replicas? | Those that this run of the host has started, while their program is unchanged. | Any with room. An upgrade or a new environment would then never arrive. |
| Confinement by Landlock | Such a replica runs alone. | Sharing. The guard's sockets admit its descendants, and a neighbour's server is one. |
| Links between pairs of nodes | Not shared, except in a packed lab. | The trial found no gain in it, and followers learn of a death from a closed port. |
| One ring for the disk | Not shared. | An idle ring costs nothing, and a shared one would tie one replica's end to another's stalled write. |

A panic with the guard's turn is caught, and ends only that replica. The SQL ports already kept a panic to its session. A panic on any other goroutine still ends the node.
A shard's other members are not warned, since its successor is promoted before a warning could arrive. So one input can crash a node for each member, once.

A host marks a hot replica by its processor time, and `rebalance` restarts it alone. A node used to count its guards' turns instead, so the mark of one that ran alone wore off in an hour.
Agents do not move it. For a primary that takes two switchovers, which end direct sessions and long transactions, so a bulk load would cut itself off. We have not measured what a hot guard costs its neighbours.

## What it gains

Sixteen PostgreSQL shards, with 48 replicas, ran on four cores and ext4, with 800 skewed writes a second through a gateway. **The machine was shared, and its hypervisor took up to half of the time, so these runs settle little.**
There is one sitting of each, with three windows of 5 s. The backends' time shows how far the noise moved all else.

| | Steal | A write, µs | Guards, µs | Backends, µs | Guards' switches |
| --- | --- | --- | --- | --- | --- |
| a process for each | 31 to 38% | 2,742; 2,753; 2,577 | 1,704; 1,730; 1,635 | 555; 572; 540 | 21; 20; 17 |
| three nodes of 16 | none | 1,658; 1,793; 1,693 | 995; 1,041; 985 | 363; 399; 355 | 20; 18; 17 |
| the same, later, in two windows | 48; 36% | 2,887; 2,150 | 1,401; 1,049 | 789; 671 | 11; 10 |

In the window with 48% of steal, 609 writes failed or were dropped. For each µs of the backends, the guards took 3.0 alone, and 1.6 to 2.8 in nodes.

| At rest, for each replica | Guard: thousandths of a core | Wake-ups a second | MB | Server: thousandths of a core | MB |
| --- | --- | --- | --- | --- | --- |
| a process for each | 5.4 | 79 | 14.1 | 1.5 | 19.9 |
| in a node | 3.2 | 44 | 6.4 | 1.2 | 20.3 |
| with the savings below, under heavy steal | 8.8 | 32 | 6.0 | 4.3 | 20.1 |

These were taken half a minute after the start, while the first check of the files still ran. The goals for guard and server together, of 1 and 25, are not met.

A profile at rest led to three changes. Every guard had parsed every shard's declaration once a second, which took 9%, and now does so only when the orders change.
One sync of the disk's pulse now stands for a node's replicas on the same device, which took the pulse from 6.7% to 3.8%. And the look at a server's walls falls on the process's common beat.
What remains is the runtime's monitor and poller, at a quarter, the checks of files, at a fifth, and heartbeats, which are not aligned.

## What it costs

These are the slowest times in ms, in `drills/nodes.yaml --engine postgres`, with 8 shards on the same four cores. Each column is one run. A fault that hits one replica when they are alone hits a whole node otherwise.

| | Alone | Nodes of 4 | Nodes of 8 |
| --- | --- | --- | --- |
| a follower is killed: its repair | 358 | 345 | 455 |
| a primary is killed: the outage | 440 | 476 | 557 |
| a process is killed: the last repair | 294 | 559 | 2,410 |
| a process freezes | 1,909 | 2,081 | 4,055 |
| a guard crashes | 325 | 1,265 | 6,137 |

Twice, the first and last of those ran at once on the four cores. With nodes the drill failed both times: every promise held, but a killed node's last replica took 33 and 34 s, and outages reached 24 s.
Alone it passed once, with outages of 6 s, and once broke P1, with an outage of 23 s. Where logs were kept, clients had waited to log in. [That was mostly the drill](#the-outages-on-busy-cores).

With nodes on, one run each of `chaos.yaml`, `postgres-chaos.yaml`, `mysql-chaos.yaml` and a PostgreSQL upgrade from `8501e6a8` passed. With one replica's file system frozen for 20 s, its neighbours stayed healthy, and its kill spared the node.

A packed lab was a host with its replicas inside, and is now a host with one node. In one run each of `stampede.yaml --packed --shards 300`, on overloaded cores, the last shard wrote after 6.8 s before, and after 8.6 s now.

## On 32 cores

With nodes, pools and gated commits all on, a fleet repaired far more slowly. So we ran them apart, in `drills/postgres-fleet.yaml --size one-machine` cut to 22 s, with its store left up.
Each row is one run, in one of two sittings, and the times are medians in ms. No run had gated commits alone.

| | Wrong setting | Standby killed | Primary killed |
| --- | --- | --- | --- |
| before: pools | 258 | 1,296 | 676 |
| before: pools and gated commits | 83 | 646 | 436 |
| before: nodes of 32, under heavy steal | 93 | 778 | 922 |
| before: nodes, with at least four processors each | 27 | 308 | 334 |
| before: all three | 68 | 683 | 520 |
| before: all three, with at least four processors a node | 96 | 949 | 650 |
| after: the defaults | 32 | 248 | 360 |
| after: pools | 54 | 375 | 384 |
| after: nodes | 26 | 303 | 294 |
| after: all three | 82 | 516 | 494 |

The main cause was [a slow query of the pool's](bugs/pool-code-patterns.md). All three together are still well behind the defaults, and we have not traced all of that.

## The end of one replica

A killed replica in a node was noticed after 104 to 173 ms, against 20 alone. The node keeps its lock until nothing is left of the run, and a trace in nodes of 16 on four cores gave these parts.

| Part | Before | Change | After |
| --- | --- | --- | --- |
| The guard and its server stop. | 11 to 27 ms | none | |
| One count of the goroutines, in a benchmark of 2,000 | 7.5 ms | Reading the runtime's own list took 2.7 ms, but linked to two of its internals, and was taken out. | 7.5 ms |
| How many counts it takes | 2 to 5 | Closing an inotify instance no longer holds up the run's end. | 1 or 2 |
| The search for locks | 4 to 6 ms | Skipping sockets gained nothing, and was taken out. | |

The first count now also waits a millisecond, which was not timed. With only the runtime's list, a killed follower on 32 cores was noticed after 55 ms at the median, and 78 at most.

## The outages on busy cores

The two drills above ran at once again, twice. Each successor followed or led within 0.2 to 1.6 s, and took its first write many seconds later. Meanwhile every replica of the fleet said that its new clients were slow to log in.
What they had in common was the other end of each login. The kernel gives the drill's one process the share of one backend, and its threads had waited 180 to 200 s for a processor, in order to run for 9 to 12.
A third pair ran with only the drills' own sessions given a niceness of -10.

| ms | Alone | Nodes of 8 | Alone, clients ahead | Nodes of 8, clients ahead |
| --- | --- | --- | --- | --- |
| a write's median | 674; 129 | 347; 47 | 2.9 | 3.8 |
| a killed primary's slowest outage | 24,823; 8,571 | 18,208; 9,379 | 2,202 | 4,206 |
| the slowest repair | 30,947; 18,809 | 18,805; 9,829 | 4,910 | 5,880 |

So the longest outage was with no nodes, and most of it was in the measuring. A real application on its database's full machine would wait in the same way.

## A node of 16

One run of `drills/nodes.yaml --engine postgres --size one-machine --shards 96`, with 16 guards to a node, kept every promise on 32 cores, with no needless failover. Times are in ms.

| The node | Its last repair | The slowest outage |
| --- | --- | --- |
| is killed | 2,370 | 2,032 |
| freezes | 3,236 | 1,872 |
| is crashed by a guard | 1,371 | 511 |

The same drill on eight cores did not finish within the 150 s that it was given, and its log was not kept. So a node of that size has not been judged on busy cores.

## A few writes a second

Twelve shards took five writes a second each, in nodes. A guard then cost 8.8 thousandths of a core. The largest single part, an eighth, was the look for a crowd of backends, which read every title and state whenever the machine was full.
It now stops at the first states that rule a crowd out. Two fleets of eight shards ran at once, for three windows of 20 s.

| Guards' µs for a write | | |
| --- | --- | --- |
| the look for a crowd | before: 5,040; 5,383; 5,001 | after: 4,678; 4,751; 4,596 |
| the slack of the runtime's monitor | 1 ms: 4,229; 4,410; 3,636 | 5 ms, not taken: 4,815; 3,434; 3,875 |

The rest is flat. Calls between replicas take about a quarter, the runtime's monitor and its poller an eighth each, the port a tenth, and the checks of files 6%.
Heartbeats were not put on a common beat. By our estimate, the short first wait after each write would add as many as it merged.

## The checks, with nodes of 16

Each ran once with `CELLMEND_GUARDS_PER_NODE=16`, on four crowded cores. The drills and the labs of `cmd/` ran before ports shared out their files. Most of these fleets have few shards, so their nodes were far from full.

| Check | Result |
| --- | --- |
| `drills/upgrade.yaml` from `1cc90d75`, on simdb, PostgreSQL 15 and MySQL 8.4 | passed |
| the gate's 13 labs of `cmd/cellmend-postgres`, and that of `cmd/cellmend-mysql` on 8.4 | passed |
| `TestCluster`, `TestEveryHostIsReplaced`, and `TestOnRealProcesses` of the drills and of joining | passed |
| 24 of `cases/fixed`, below | passed |
| `blocked-log-stops-repairs`, `early-failover-forgets-the-fork` and `founder-dies-just-after-its-promotion` | not reached, since they look for a process with `--launch` in its command |
| the other cases, the gate's lab of a machine that loses half its time, PostgreSQL 18 and MySQL 9 | not run |

`machines.py`, `mixed.py`, `regions.py` and `storeops.py` in `cases/lib` all find a replica in that way, which must change before nodes are the default.

These cases passed: `confined-server-misses-a-mount`, `crashed-server-waits-for-the-global-store`, `exec-waits-on-frozen-machine`, `gateway-keeps-a-hung-primarys-sessions`, `gateway-login-cut-by-failover`, `hot-shard-gets-room`, `lost-library-keeps-standby-down`, `majority-returns-from-a-power-cut`, `mysql-copy-drops-the-kept-log`, `mysql-follower-reads-have-no-bound`, `mysql-gateway-takes-a-follower-for-the-primary`, `mysql-old-file-in-place-is-promoted`, `mysql-release-takes-an-old-disk`, `mysql-restarted-follower-skips-commits`, `mysql-reused-xid-stops-followers`, `mysql-user-forces-failover`, `mysql-xa-makes-a-deposed-primary-damaged`, `old-primary-keeps-leftover-rows`, `rewinding-port-hangs-up`, `semi-sync-reader-is-turned-away`, `short-disk-stall-moves-patient-primary`, `standbys-keep-a-dead-lock`, `superuser-reads-a-later-group`, `superuser-reads-other-shards`.

A primary's stream was also ended again and again under writes in a node: 40 times on PostgreSQL, and 48 on MySQL. No term changed, no descriptors built up, and no write was lost.
In another such run on MySQL, a follower refused a reader as 10.6 s stale, 3 s after the writes had stopped and its shard was called healthy. We have not traced that, and it did not come again in one more run.

## The default

Nodes stay off. A node's end keeps P1 on 32 cores, [Landlock](bugs/a-node-failed-under-landlock.md) costs no failed start, and [crowded ports](bugs/crowded-ports-used-up-a-node.md) spare their neighbours.
A hot replica still stays in its node until a `rebalance` or its next start.
