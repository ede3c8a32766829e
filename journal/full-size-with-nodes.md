# The full fleet, with nodes and the new rules for slow machines

## The questions

One machine can't answer these, since it has no network between its replicas, and carries a fifteenth of the load.

1. Do the new rules for slow disks and sick machines keep P1, with no needless failover, on 32 machines? If not, what breaks it?
2. What do nodes gain by themselves, and with gated commits and more connections, beside plain servers?
3. Where does the time go now? Do 200,000 pooled connections, and the simdb fleet, work at that size?

## The answers

1. Not always. **No drill passed.** Under the rising load, the defaults had no needless failover in two runs, and kept P1 in the second. With kills and lost cells they broke P1 on one very bad machine, and had 144 needless failovers.
   P2 to P5 held in every drill, and no acknowledged write was found lost.
2. The defaults acknowledged 69% and 78% of a rising load, and plain servers 87% and 91%. Nodes alone saved a tenth of the replicas' cores, and acknowledged no more.
   With gated commits and four times the connections it was 90% and 82%, and both of those runs broke P1. A wrong setting's p99 was 996 in the defaults' better run, and at every step it was under that of the plain run that followed.
3. The typical repair or outage takes 4 to 19 times its limit. The pooled fleet still collapses, at 45%. The simdb fleet carried 94% of its load, but broke P1 and had 204 needless failovers.

## The machines

A model made these runs, each once, one after another, on the same 32 virtual machines of 8 cores, with PostgreSQL 15. Shards had at most 1 MiB of rows. Times are in ms.
**A few machines were very bad in every run, and the rest varied from run to run.** So compare only neighbouring runs, and take a small difference for nothing.
In run 1 two machines lost 64 to 71% of their time whenever they were looked at. That run was stopped before its load, and **both were replaced**. No other was, though four more lost over half in some later run.

`rising` is `experiments/plainfleet/rising.yaml`, which kills the global store and raises the load from 15,000 to 120,000 writes a second.
`fleet`, `pooled` and `simdb` are `postgres-fleet.yaml`, `postgres-pooled.yaml` and `full-fleet.yaml` in `drills/`, with `--timetable`. The drills made their own partitions and power cuts.

| Word | Setting |
| --- | --- |
| nodes | `guards-per-node: 16` |
| gated | nodes, `cellmend.commit_wait: guard` and `hot-connections: 16` |

**Gated runs have up to 64 connections to a shard, where the others and plain servers have 16.** No run had more connections without gated commits, so the two gains can't be told apart.
`fleet` and `pooled` ran with `--client-cores 0`. By default they keep the fleet off one core in eight, as they did [last time](full-size-with-pools.md).
From run 4 on, the clients of both sides had [a gateway's weight](#the-drill-starved-itself). Runs 8 to 12 have [the mended drain](bugs/two-sick-machines-stop-a-drain.md).

## Every run

Steal is the share of a machine's time that the hypervisor took. For a drill it covers the whole run, with the start and the read-back.
The last column counts the faults that the lab could not make, because it could not log in to a standby in time. One of those fails a drill.

| Run | Build and drill | Steal, %: range; median; machines over 20 | Writes acknowledged | P1 broken, times | Needless failovers | Moves off sick machines | Faults not made |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `5e9a8553`, `rising` | It was stopped. | | | | | |
| 2 | `5e9a8553`, `rising` | 0 to 40; 7; 6 | 69% | 22 | 0 | 252 | 0 |
| 3 | `5e9a8553`, `rising`, nodes | 0 to 44; 8; 9 | 69% | 0 | 0 | 184 | 1 |
| 4 | `5e9a8553`, `rising`, gated | 0 to 61; 6; 5 | 90% | 45 | 1 | 204 | 111 |
| 5 | plain servers | 1 to 54; 11; 6 | 87% | | | | |
| 6 | `5e9a8553`, `fleet`, nodes | 0 to 56; 6; 6 | 65% | 0 | 23 | 174 | 18 |
| 7 | `5e9a8553`, `simdb` | 1 to 55; 6; 4 | 94% | 104 | 204 | 494 | 0 |
| 8 | `0dc5ede4`, `pooled` | 0 to 52; 4; 4 | 45% | 242 | 81 | 284 | 15 |
| 9 | `e7026582`, `rising` | 0 to 58; 2; 3 | 78% | 0 | 0 | 94 | 1 |
| 10 | plain servers | 0 to 61; 4; 3 | 91% | | | | |
| 11 | `e7026582`, `fleet` | 1 to 59; 7; 4 | 63% | 74 | 144 | 277 | 3 |
| 12 | `e7026582`, `rising`, gated | 1 to 56; 7; 7 | 82% | 5 | 3 | 385 | 79 |

Runs 3 and 9 kept every promise, with no needless failover, and each failed only for its one fault that was not made.
In runs 2, 7, 8 and 11, `status` also called a shard healthy while it took no write from a new client, 7, 14, 8 and 2 times. No needless failover was from a disk that the drill saw stall.

## The rising load

Each step lasts 20 s. A cell has the thousands of writes acknowledged a second, and then a wrong setting's typical repair and slowest 1%. Repairs whose clock was stopped are left out.
The drills count a write in the step in which it ended, and plain servers in the one in which it was due. The drills go on for 4 s more at the highest rate.

| Run | Offered 15,000 | 30,000 | 45,000 | 60,000 | 120,000 |
| --- | --- | --- | --- | --- | --- |
| 2, defaults | 14; 82; 1,021 | 27; 90; 899 | 38; 95; 2,374 | 46; 108; 1,466 | 57; 195; 8,528 |
| 3, nodes | 14; 64; 1,017 | 27; 76; 596 | 39; 77; 566 | 46; 107; 1,970 | 56; 182; 6,401 |
| 4, gated | 15; 61; 2,245 | 29; 80; 2,004 | 42; 95; 1,774 | 56; 98; 805 | 95; 178; 940 |
| 5, plain, mended by hand | 15; 76; 318 | 30; 96; 955 | 42; 122; 1,341 | 55; 180; 2,460 | 94; 361; 5,039 |
| 9, defaults | 14; 44; 880 | 28; 63; 747 | 41; 89; 525 | 50; 112; 1,198 | 71; 251; 1,735 |
| 10, plain, mended by hand | 15; 61; 1,038 | 29; 78; 1,032 | 43; 92; 2,065 | 57; 126; 3,875 | 103; 243; 3,820 |
| 12, gated | 15; 76; 1,474 | 29; 87; 1,888 | 42; 146; 5,633 | 52; 161; 4,227 | 80; 343; 12,425 |

Plain servers' clients connect directly, write only values of 100 bytes, and keep the same hot shards. The drills' clients send a mix of requests through gateways, and their hot shards move every 10 s.

| Run | Acknowledged on the ten busiest shards | the next 90 | the other 900 | A write's median | Cores of replicas and gateways: at 15,000; at 60,000 |
| --- | --- | --- | --- | --- | --- |
| 2, defaults | 13% | 38% | 83% | 60 | 98; 138 |
| 3, nodes | 12% | 38% | 83% | 60 | 88; 125 |
| 4, gated | 34% | 81% | 97% | 35 | 87; 120 |
| 9, defaults | 12% | 47% | 92% | 30 | 94; 142 |
| 12, gated | 19% | 62% | 93% | 60 | 92; 123 |

Those cores include stolen time, and 200 repairs a second. Plain's whole machines, with their clients and tunnels, computed on 59 to 63 cores at 15,000, and on 121 to 126 at 60,000.

## Where the time goes

This is run 11: `e7026582` with its defaults, offered 60,000 writes a second, with `--timetable`, which costs some time itself. [The earlier tables](where-the-time-goes.md) say how the limits were estimated.
A machine has finished a phase when its slowest repair or outage has ended. The last two columns are typical times, of run 6 and of [the last sitting](full-size-with-pools.md), whose median machine lost 11%.

| Phase | Limit | Typical | Slowest 1% | Half of the machines | 90% | The last | With nodes | Last time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **wrong setting, global store dead** (4,195) | 20 | 180 | 1,976 | 759 | 3,067 | 5,686 | 149 | 211 |
| standby killed (140) | 80 | 831 | 5,334 | 854 | 1,939 | 5,333 | 855 | 960 |
| primary killed: outage (144) | 80 | 1,484 | 8,668 | 2,216 | 3,967 | 8,668 | 1,075 | 1,448 |
| a cell cut off: outage (255) | 1,300 | 5,102 | 79,000 | 7,420 | 18,705 | 78,054 | 3,491 | 4,355 |
| a cell loses power: outage (304) | 1,300 | 8,451 | 29,773 | 19,161 | 29,772 | 29,772 | 5,238 | 7,368 |
| its replicas return (731) | 1,000 | 10,572 | never | 11,841 | never | never | 8,510 | 11,410 |

So the typical case takes 4 to 19 times its limit, much as it did. A wrong setting's slowest 1% fell from 38,086, but some of that was probably the starved drill's.
These are the cores, of 256, until 90% of each phase had ended. A process's cores include time that was stolen while it ran.

| Phase | Computing | Interrupts | On disk | Idle | Stolen | Guards: cores; threads queued | The same with nodes | Round trip | Sync |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load alone | 148 | 10 | 8 | 55 | 34 | 63; 317 | 50; 77 | 5 | 0.9 |
| wrong setting | 185 | 10 | 5 | 31 | 25 | 74; 814 | 58; 116 | 7 | 1.2 |
| standby killed | 172 | 10 | 5 | 38 | 31 | 74; 683 | 58; 101 | 8 | 1.3 |
| primary killed | 175 | 10 | 5 | 36 | 29 | 70; 629 | 58; 116 | 8 | 1.3 |
| a cell cut off | 172 | 8 | 3 | 34 | 38 | 65; 940 | 52; 104 | 11 | 1.8 |
| a cell loses power | 189 | 8 | 2 | 29 | 27 | 64; 1,172 | 51; 130 | 12 | 1.7 |
| its replicas return | 154 | 7 | 2 | 64 | 29 | 53; 845 | 64; 195 | 7 | 1.0 |

While settings were being broken, backends took 27 cores, the drill 20, the kernel's threads 12 and gateways 9. Other processes took 23, and they include the tunnels that carry the network.

| Typical time until | the fault was noticed | the change was made | the first write |
| --- | --- | --- | --- |
| wrong setting | 94 | 71 | 180 |
| primary killed | 174 | 337 | 1,484 |
| a cell cut off | 1,232 | 1,519 | 5,102 |

Each column is a median of its own, over the faults for which that stage was seen.
The last machine to mend its settings, and to restart its standbys, had lost 57 to 60% of its time and was 2 to 3% idle. The last after the cut, and after the power's return, was another that had lost 54 to 58%.
The last three after the loss of power had lost 30, 3 and 2%. Their shards' primaries had moved to the few machines that had their followers.

## What broke P1

Every late repair of a wrong setting was looked up in its server's own log. **All 228, in runs 2, 4, 8 and 12, were mended and streaming again within 11 s.** The drill could not confirm it in time.
A log doesn't show that the probe's write was applied, so the table still counts them as broken.

### The drill starved itself

In run 2, the 22 late repairs were on two full machines, and all were streaming within 1.4 s. The drill's one process has all of a machine's clients and probes, and the kernel weighed it like one backend.
On those machines it fell from 0.4 of a core to 0.08 and 0.15, and its probes timed out for 35 s. The fleet is kept off a core for the clients only by the starting rate, so `rising` got none.

We first blamed a drain, which had left one of those machines with 67 primaries where most had 31. That made it full, but its guards still mended a setting in 0.2 s.
Earlier runs' breaks of P1 may have been of this kind. Their logs are gone.

| Option | Verdict |
| --- | --- |
| Count the highest rate toward the clients' cores | Not tried. It takes two cores in eight from the fleet, for a process that needs half of one, and plain servers have all eight. |
| Longer timeouts for probes | Not tried. It would loosen the test. |
| **A gateway's weight for the drill, and for plain's clients** | Chosen, on several machines only. No limit or timeout changed. |

No run shows that change by itself. Before it, 1% of the writes of `rising` went unsent. After it none did in two runs, and 0.3% in the third.

### What was left

- **Run 4.** All 45 were on one machine that lost 61% of its time. A probe has half a second to log in and read, and logins there took longer. The servers logged 1,700 abandoned sessions.
  That machine should have had no primaries, but [its drain was stuck](bugs/two-sick-machines-stop-a-drain.md). The one needless failover finished a switchover whose agent, on that machine, had lost its lock.
- **Run 6** kept P1. Its needless failovers were for silent primaries, all on one machine that was losing 46 to 61% of its time and had 3% idle.
- **Run 7.** All 104 were replacements for two destroyed hosts, which had 750 replicas. The last was begun about 20 s after the fault. This is a real miss, and was not traced further.
  The checker names only its first few needless failovers. By the records, many came after that, on machines that had inherited hundreds of primaries or lost half of their time.
- **Run 8** is [below](#200000-pooled-connections). Of its 242, 156 were wrong settings, and most of the rest were replicas of the cell that was cut off, on a machine that lost half of its time. Its needless failovers were not traced.
- **Run 11.** All 74 were replicas that came back from the power cut on one machine, which was then losing 58% of its time and had 1% idle. Many began to stream only after 35 to 49 s, so this is a real miss.
  Sixteen needless term changes were on that machine too. By their times, about 130 others were drains after the load had ended, from machines on which agents measured a steal of 40 to 54%. On five of six machines that we looked at, the drill had by then stopped recording steal, so it could not excuse them.
- **Run 12.** The five were on two machines with little steal, and were not traced. Its needless failovers came before the load, two for silent primaries and one for a primary that was still applying.
  Thirteen machines were drained while the fleet started, and one began the load with 80 primaries. The mended drain allows more such moves, and no run shows its gain by itself.

## The simdb fleet

Run 7 had 3,600 shards and 12,000 replicas. It acknowledged 405,000 of 410,000 writes a second before the first kill, and 385,000 over the whole run.

| Phase | Limit | Typical | Slowest 1% | Half of the machines | 90% | The last | [Last time](where-the-time-goes.md): typical; slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| wrong setting, global store silent (1,201) | 10 | 80 | 5,077 | 500 | 2,619 | 46,310 | 83; 9,993 |
| primary killed: outage (1,111) | 30 | 491 | 1,644 | 1,240 | 1,989 | 2,242 | 503; 3,400 |
| a cell cut off: outage (945) | | 1,870 | 27,309 | 3,121 | 14,802 | 27,309 | |
| half of a cell loses power: outage (492) | | 2,732 | 25,777 | 15,726 | 25,777 | 25,777 | |
| two hosts destroyed: outage (534) | | 4,774 | 55,709 | 31,975 | 55,709 | 55,709 | |

While settings were broken, 165 cores computed, 8 served interrupts, 3 waited for a disk, 49 were idle and 30 were stolen. Replicas took 108, with 977 threads queued, and a round trip took 15 ms.

## 200,000 pooled connections

Run 8 connected all 200,000 idle clients within 80 s, and they had to connect again about 9,700 times. **It still collapsed under load, on the best machines up to then.**
It acknowledged 26,000 of 60,000 writes a second from the first seconds on, before any fault. A wrong setting's typical repair took 756, and a killed primary's outage 2,781.

| With the load alone | Run 6, nodes and no pools | Run 8 |
| --- | --- | --- |
| thousands of writes acknowledged a second | 45 | 26 |
| cores computing; idle | 128; 63 | 196; 26 |
| of those: guards; backends; gateways; the drill | 50; 28; 8; 18 | 70; 19; 22; 26 |
| a round trip between machines | 8 | 22 |
| memory of the gateways; of the drill, GB | | 10; 22 |

The clients opened 17,000 sessions in the first 10 s, and 400 to 1,000 a second after that, of which the drill asks for 200. On one machine, TLS handshakes in gateways and guards took 8% of all time.
The machines fell into two kinds. The clients of 16 got under a quarter of their writes acknowledged, and those of 13 got three quarters or more, whatever their steal. On many of the first kind, the drill's own meters ran seconds late.
We infer that those clients were caught [logging in again for each request](sick-machines.md#overload). That is not shown, so this run still measures the drill as much as the product.

## What stands in the way

- **Hot shards wait for their commits.** With the defaults, the ten busiest shards got an eighth of their writes acknowledged, while the others got 83 to 92%. Nodes did not change that. Gated commits with more connections raised it to a third and a fifth.
- **After a failover, the time goes to the first write.** A killed primary's successor had its term after 337 ms, and took its first write over a second later. After a cut, that wait was 3.6 s. The server's promotion and its clients' logins are in it, and were not told apart.
- **The guards' cost.** They took 74 cores to the backends' 27, and woke 900,000 times a second. Nodes cut that to 58 cores and 500,000 wake-ups, and the queue to a seventh. In a profile of one machine with nodes, no one path stood out.
- **Each host shares its shards with only a few others.** `apply` breaks ties by the order of hosts, so a host's followers are mostly on two or three machines. A drain or a lost cell doubles one machine's primaries, and leaves most machines as they were.
  In run 2, hosts began the load with 0 to 73 primaries. Breaking ties by a hash would spread that, but then any two lost machines would share some shard. It was not tried.
- **Idle machines are drained.** In each drill, 94 to 377 primaries moved before the load began. A starting or idle machine can lose two fifths of its time for a while, and one that was drained lost only 15% over its run. Nothing moves them back.
- **The worst machine makes the tail.** In runs 4 and 11, every late repair was on one machine that lost about 60% of its time.
- **The drill's clients**, with pools.
