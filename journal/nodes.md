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

A hot replica is only marked, and moves at its next start. Moving a running primary takes a switchover, which is an agent's to decide. We first took 8,000 turns a second for hot.
A guard at 100 writes a second takes about 400, and one at 1,400 only about 3,400, so the mark is at 2,500.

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
Alone it passed once, with outages of 6 s, and once broke P1, with an outage of 23 s. Where logs were kept, clients had waited to log in. We did not trace that.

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

One part is the end of a killed replica in its node, which was noticed after 104 to 173 ms, against 20 alone. The node lists its goroutines at least once in that time.
It now reads the binary profile, which took 13 to 30 ms for 2,000 goroutines, where the text took 38 to 48. The fleet's runs are too few to show a gain from that.

## The default

Nodes stay off. Their saving in memory is sure, and that in processor time is likely. But a node's end costs seconds where one replica's costs a third of one, and on a full machine it came near P1's limit with only eight replicas.
A node of 32 needs that measured, on a machine of full size, before it can be the default.
