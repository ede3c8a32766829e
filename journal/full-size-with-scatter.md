# The full fleet, with shards spread over many hosts

## The questions

One machine can't answer these, since it has no network between its replicas, and carries a fifteenth of the load.

1. Each host's shards are now [spread over about two dozen others](scatter.md), and primaries leave a sick machine only when that helps. Do P1 and "no needless failover" now hold on 32 machines? If not, what breaks them?
2. How do the last build's defaults compare with plain servers, in turn on the same machines?
3. Where does the time go, now that [logins after a mass failover wait less](mass-failovers.md)?

## The answers

1. **No drill passed.** On PostgreSQL, every promise held in all four runs that began. Their needless failovers were 48, 1, 73 and 30, of which 133 left disks that the drill saw stall, and none was for silence.
   **The simdb fleet broke P1 in both runs, and did worse than last time.** P5 could not be judged there. No acknowledged write was found lost in any run.
2. The defaults acknowledged 77% and 69% of a rising load, and plain servers 89% and 87%, though plain's machines lost more time. At 60,000 a second, a wrong setting's p99 was 667 and 2,536, against plain's 1,214 and 2,454.
3. The typical repair or outage takes 3 to 17 times its limit. The machines are busy, and the tail is the worst machine's or the fullest's.

## The machines

A model made these runs, each once, on virtual machines of 8 cores, with PostgreSQL 15 and default settings. Times are in ms.
Runs 1 to 3 had one set of 32 machines, and the rest another. **Each machine's speed varied from run to run**, so compare only neighbouring runs, and take a small difference for nothing.

`rising` is `experiments/plainfleet/rising.yaml`, which kills the global store and raises the load from 15,000 to 120,000 writes a second.
`fleet` and `simdb` are `postgres-fleet.yaml` and `full-fleet.yaml` in `drills/`, with `--timetable`. The drills made their own partitions and power cuts.
**`fleet` had 1 MiB of rows in each shard, where its file asks for 20**, which [once filled these disks](postgres-fleet.md). It kept one core in eight for its clients, which is the default. [The last sitting](full-size-with-nodes.md) kept none.

## Every run

Steal is the share of a machine's time that the hypervisor took, over the whole run. For a drill that includes its start and its read-back. **No machine was replaced**, and no run is left out.
The last column counts the faults that the lab could not make, because it could not log in to a standby in time. One of those fails a drill.

| Run | Build and drill | Steal, %: range; median; machines over 20 | Writes acknowledged | P1 broken, times | Needless failovers; those from a disk that the drill saw stall | Moves off sick machines | Faults not made |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `80dc6825`, `fleet` | 2 to 28; 9; 5 | 70% | 0 | 48; 33 | 146 | 39 |
| 2 | `80dc6825`, `simdb` | 2 to 37; 14; 6 | 94% | 258 | 365; 0 | 305 | 0 |
| 3 | `80dc6825`, `rising` | 0 to 45; 12; 8 | It never began. | | | | |
| 4 | `95a8b599`, `rising` | 0 to 37; 5; 5 | 77% | 0 | 1; 1 | 13 | 1 |
| 5 | plain servers | 0 to 43; 14; 10 | 89% | | | | |
| 6 | `95a8b599`, `fleet` | 2 to 48; 10; 4 | 67% | 0 | 73; 69 | 104 | 38 |
| 7 | `95a8b599`, `rising` | 2 to 49; 10; 4 | 69% | 0 | 30; 30 | 52 | 9 |
| 8 | plain servers | 1 to 59; 17; 10 | 87% | | | | |
| 9 | `95a8b599`, `simdb` | 0 to 54; 13; 11 | 71% | 686 | 821; 0 | 78 | 0 |

In runs 2, 7 and 9, `status` also called a shard healthy while it took no write from a new client, 19, 9 and 176 times. All of the faults not made in runs 4, 6 and 7 were on the worst machine.
Plain servers were once started after run 3, and given no load. There was no time left for `rising` with nodes and gated commits.

## The rising load

Each step lasts 20 s. A cell has the thousands of writes acknowledged a second, and then a wrong setting's typical repair and slowest 1%. Repairs whose clock was stopped are left out, and run 7's last step had 47.

| Run | Offered 15,000 | 30,000 | 45,000 | 60,000 | 120,000 |
| --- | --- | --- | --- | --- | --- |
| 4, defaults | 15; 63; 839 | 27; 75; 905 | 39; 92; 1,201 | 50; 114; 667 | 70; 224; 1,527 |
| 5, plain, mended by hand | 15; 110; 867 | 29; 122; 717 | 43; 143; 898 | 55; 179; 1,214 | 100; 363; 1,953 |
| 7, defaults | 14; 86; 2,611 | 26; 121; 1,153 | 36; 139; 2,475 | 45; 163; 2,536 | 59; 263; 8,997 |
| 8, plain, mended by hand | 14; 109; 2,498 | 29; 113; 1,126 | 42; 158; 1,544 | 54; 204; 2,454 | 95; 325; 3,656 |

The two loads [differ as they did before](full-size-with-nodes.md#the-rising-load), and the drills go on for 4 s more at the highest rate. Run 8's clients were started only a second before their load, so its first step includes their connecting.
In runs 4 and 7, the ten busiest shards got 16% and 14% of their writes acknowledged, the next 90 got 44% and 34%, and the rest 91% and 84%.
Replicas and gateways took 93 and 99 cores at 15,000 a second, and 136 and 139 at 60,000, with stolen time. Plain's whole machines computed on 63 and 54, and on 120 and 115.

## Where the time goes

This is run 6, offered 60,000 writes a second. A machine has finished a phase when its slowest repair or outage has ended. These times include those for which P1's clock was stopped.
The limits are [estimates for idle machines](where-the-time-goes.md), with a round trip R of 2 ms and a sync S of 0.5. A setting is 13 by hand, plus 3R + 2S. A start is 71, plus 4R. A failover is 55, plus 12R, and a lost cell adds the wait for silence.

| Phase | Limit | Typical | Slowest 1% | Half of the machines | 90% | The last | Typical in run 1; [last time](full-size-with-nodes.md#where-the-time-goes) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **wrong setting, global store dead** (4,145) | 20 | 194 | 6,953 | 3,277 | 23,454 | 25,021 | 252; 180 |
| standby killed (140) | 80 | 657 | 7,326 | 789 | 1,979 | 7,326 | 760; 831 |
| primary killed: outage (159) | 80 | 1,374 | 8,401 | 2,230 | 3,662 | 8,400 | 1,232; 1,484 |
| a cell cut off: outage (302) | 1,300 | 4,036 | 14,931 | 5,701 | 7,679 | 14,930 | 2,910; 5,102 |
| a cell loses power: outage (325) | 1,300 | 5,417 | 20,660 | 15,806 | 20,660 | 20,660 | 5,193; 8,451 |
| its replicas return (750) | 1,000 | 10,530 | 16,487 | 12,294 | 16,486 | 16,486 | 9,478; 10,572 |

The typical case takes 3 to 17 times its limit. The slowest outage after the cut was 6 and 15 s in the two runs, where it had been 79 s, and every replica came back from the power cut, where some never had.
A wrong setting's slowest 1% is worse than last time's 1,976. The machines and the clients' cores differ too, so no run shows what one change gained or cost.
These are the cores, of 256, until 90% of each phase had ended. A process's cores include time that was stolen while it ran.

| Phase | Computing | Interrupts | On disk | Idle | Stolen | Guards: cores; threads queued | Sending: tunnels and other processes | Round trip | Sync |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load alone | 147 | 10 | 8 | 47 | 42 | 59; 366 | 28 | 7 | 1.0 |
| wrong setting | 181 | 10 | 6 | 29 | 30 | 69; 816 | 27 | 11 | 1.4 |
| standby killed | 170 | 10 | 6 | 38 | 31 | 67; 650 | 28 | 9 | 1.1 |
| primary killed | 178 | 10 | 6 | 32 | 29 | 65; 614 | 28 | 10 | 1.3 |
| a cell cut off | 170 | 9 | 4 | 49 | 24 | 59; 696 | 23 | 9 | 1.0 |
| a cell loses power | 184 | 9 | 3 | 36 | 23 | 59; 973 | 25 | 12 | 1.4 |
| its replicas return | 193 | 9 | 4 | 29 | 21 | 76; 1,307 | 24 | 12 | 1.5 |

The tunnels are part of computing. While settings were being broken, backends took 25 cores, the drill 20, the kernel's threads 14 and gateways 9. An eighth of the cores is kept for the clients, so much of the idle time is no use to the fleet.
So the machines were busy, and what waited was mostly waiting for a processor.

| Typical time until | the fault was noticed | the change was made | the first write |
| --- | --- | --- | --- |
| wrong setting | 59 | 82 | 194 |
| primary killed | 138 | 285 | 1,374 |
| a cell cut off | 1,086 | 1,283 | 4,036 |
| a cell loses power | 1,469 | 2,417 | 5,417 |

### Why the last were last

- **Settings and standbys: a slower machine.** All 70 settings that took over 5 s, and all six restarts over 3 s, were on one machine or had their primary there. It was losing 43 to 61% of its time, with 1% idle.
  It was being drained when the global store died, and kept the rest of its primaries. The new check dropped ten of those moves before their fences, and three more were caught after theirs.
- **Killed primaries.** Three outages were over 4 s, on three machines. They were not traced.
- **The cut and the loss of power: more work.** Of 17 outages over 7 s after the cut, 13 had their new primary on one machine. Of 28 over 10 s after the loss of power, 25 were on three. Those lost only 4 to 10% of their time over the run.
  Nothing had moved primaries back to the cell that was cut off, so they ended with 39 to 64 each, where the mean is 31. Others had as many and coped, and we did not find what set these apart.
- **The return from the power cut: more work.** Each machine starts 94 servers at once under load, and the last three had 2 to 3% idle, with 4 to 7% stolen.
- In run 1, the longest outages after the loss of power were on a robbed machine. It had been drained, so its verdict lapsed after 30 s, and it took 25 primaries.

## The simdb fleet

It has 3,600 shards and 12,000 replicas, and is offered 410,000 writes a second. Before the first kill it acknowledged 405,000 in run 2, and 336,000 in run 9, which was overloaded from its start. A cell has run 2 and then run 9.

| Phase | Limit | Typical | Slowest 1% | Half of the machines | 90% | The last | Typical last time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| wrong setting, global store silent | 10 | 103; 206 | 6,137; never | 661; 5,843 | 24,891; never | never; never | 80 |
| primary killed: outage | 30 | 891; 2,874 | 6,654; 49,680 | 5,383; 38,992 | 7,132; 57,599 | 9,962; 109,065 | 491 |
| a cell cut off: outage | | 2,007; 19,884 | 66,000; 101,000 | 19,248; 50,539 | 41,235; 95,081 | 65,237; 100,628 | 1,870 |
| half of a cell loses power: outage | | 2,515; 16,974 | never; never | never; never | never; never | never; never | 2,732 |
| two hosts destroyed: outage | | 1,891; 7,385 | 41,402; never | 36,783; never | 41,401; never | 41,401; never | 4,774 |

While settings were broken in run 9, 161 cores computed, 8 served interrupts, 3 waited for a disk, 43 were idle and 40 were stolen. Replicas took 92, with 886 threads queued, and a round trip took 33 ms.

- **Machines that were alive fell silent.** Of run 9's 821 needless failovers, 659 were for silence, and four machines of one cell had 477 of those. The first 110 came before the load.
  Agents had begun about 1,760 replacements for silent hosts before the drill had harmed any host. That added copies to machines that were already full.
- **The mend to placement was not enough.** A robbed machine had again been emptied, and so was called well when the two hosts were destroyed. It took 370 of the 923 replacements of those hosts' replicas, and fell silent.
- **58 shards ended with no primary.** Each had one member on a machine that had lost power, and another on one that was destroyed 25 s later. As in run 2, we take it that the first had not been proven in time.
- **Spreading the shards may have cost this fleet.** With the load alone in run 2, tunnels and other processes took 38 cores and woke 754,000 times a second. Last time that was 30 and 393,000, at the same rate, and a round trip rose from 15 to 21 ms.
  A tunnel with 20 busy peers may pack fewer packets together than one with four. The machines differed too, and no run tested it. PostgreSQL's tunnels took 27 cores, against 23.

## What broke on the first build

- **Run 1** kept P1. Of its 48 needless term changes, 34 were for stalled disks, and the drill itself saw the stall in 33. Thirty of those were on one machine, 4 s before the load. The judge [counts them all the same](stalled-disks-at-a-start.md).
  The other 14 finished drains that [the loss of the global store had caught](bugs/planned-move-fences-with-no-store.md). Those shards took no writes for 32 s. That is half mended.
- **Run 2** had three machines that could not be dialled for tens of seconds. They resent 400,000 to 730,000 SYNs each, counting from their boot, and most others under 200,000. Each machine's network is a tunnel with one thread, which we suspect.
  Two of them had 231 of the needless failovers, for silence, 140 of those during the read-back. One was emptied of its replicas, and [then took most of the late replacements](bugs/replacements-go-to-the-worst-machine.md). That is half mended.
  Four shards ended with no primary. In the two that we looked at, one member was still unproven from the power cut when another was destroyed, so the refusal was right. They, and replicas that could not be dialled, left P5 unjudged.
- **Run 3** never began, since [the drill left 47 shards with no table](bugs/drill-makes-no-table.md). That is mended.

## What stands in the way

| Goal | Measured | What stands in the way |
| --- | --- | --- |
| A wrong setting's p99 of 100, or under plain's | 667; 2,536, against 1,214; 2,454 | The worst machine. A dead global store stops its drain, and its followers have nowhere to go. Even the typical repair is over 100, with 800 guards' threads queued. |
| As many writes as plain servers, and 20 machines for 60,000 | 77%; 69%, against 89%; 87% | The hundred busiest shards wait for their commits on 16 connections. Guards take 59 to 69 cores, to the backends' 25 to 27. Gated commits with more connections [reached 82 to 90%](full-size-with-nodes.md), and are not the default. |
| A killed primary in 160, and a cut in 2,000 | 1,374; 14,931 | The term is there after 285 and 1,283. The rest is promotion and logins on full machines, and was not split here. |
| No needless failover on PostgreSQL | 1; 73; 30 | Disks that really stall, mostly while the fleet starts. Each such failover shortens an outage, but the judge counts it. Waiting longer would lengthen every real stall, and was not tried. |
| P1 on simdb, no needless failover, and 16 machines | 686 times; 821 | 32 of these machines barely carry it. A machine whose network is swamped looks dead, and its replacement adds load. Agents also forget that a machine was sick once it has been relieved, and fill it again. |
| A drill that passes | none | Besides those, the lab must log in to a standby on the worst machine to break it, and could not in time. |
