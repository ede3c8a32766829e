# Measuring version 0.2

[figures-0.2.md](figures-0.2.md) has the figures. This is how they were taken, and what they leave open.

## The runs

Version 0.1 (`a32f770`) lacks the new drills, and its checker is another program. So the new build's drill drove and judged both, with `--from` for 0.1's programs.
Each sitting had a fresh 32-core virtual machine, and ran the two in turn three times, with no warm-up. All 36 runs passed, and none was repeated or left out.

| Build | Both versions | The new one only, for lack of time |
| --- | --- | --- |
| `0653779` | `repairers-fail`, `machines-fail` | `hung` |
| `82589f8` | `headline`, `cost` | `host-gone`, `failover-after`, `primary-settings` |

The comparison on 32 machines was at `b9fc867` ([many-machines.md](many-machines.md#version-02-on-32-machines)).

In 0.1's first round of each sitting, the machine's processors waited 203 and 71 s in all for the hypervisor, against 2 to 8 s in its later rounds. The new build's longer rounds waited 8 to 40 s.
That may be why 0.1's first `headline` gave 126 and 691 ms, so we judged "no slower" by the medians of the three runs.

## What got worse

| Figure | 0.1 | 0.2 | What we know |
| --- | --- | --- | --- |
| replicas' cores at 5,500 writes a second | 7.11; 6.10; 6.41 | 8.72; 8.74; 8.15 | It fits the 30% at 10 writes a second for each shard in [write-cost.md](write-cost.md), whose likely cause is the quicker heartbeat after a write. |
| calm wrong setting, p99 ms | 126; 25; 28 | 35; 50; 55 | Only the tail: the medians are 25.6; 12.7; 13.6 and 16.2; 13.4; 14.0. No cause was looked for. |
| wrong setting with an agent's requests lost, median ms | 26; 22; 18 | 113; 111; 111 | The slowest fell from 7 s to about 0.3 s. |
| an idle replica's MB | 3.98; 3.92; 3.96 | 4.99; 4.96; 5.00 | No cause was looked for. |

CPU for each write is those cores over the offered rate, so it includes what the replicas spend when idle: 1.3 to 1.5 cores for 0.1, and 1.5 to 1.6 for 0.2.

A cut-off cell misses its 1.5 s at the median too (1,637; 1,641; 1,608 ms), so curing the slowest shards would not meet it. A silent machine's median is 1,328; 1,273; 1,239 ms, and a hung follower's 1,905; 1,639; 1,672.

Figures from different machines of one kind don't compare. Version 0.1's agents took 0.10 to 0.12 cores for each 1,000 replicas here, and 0.07 in the runs below.

## Version 0.1's runs

These were taken as 0.1 was built, and are judged by its goals. Times are in milliseconds.

### The full fleet

3,600 shards and 12,000 replica processes in four cells, on 96 virtual machines of 8 AMD EPYC cores, with a 3 ms round trip between
cells and two agents in each. Traffic between machines went through tunnels that use their cores, and the machines' speeds
differ by up to a factor of two. [drills.md](../docs/drills.md#on-several-machines) shows how to run a drill on many machines; each used `--size full`.

Every drill ran at commit `a900762`. `failover`, `full-fleet` and `stampede` also ran at `465f8e7`, on other machines. Every run is listed, and every goal was met.

| Case | Drill | Samples | Goal | Median | p99 or maximum |
| --- | --- | --- | --- | --- | --- |
| Wrong setting, global store up | `global-outage`, `full-fleet` | 1,201 | 250 | 14; 14; 15 | 28; 29; 34 |
| store silent | `global-outage`, `full-fleet` | 1,201 | 250 | 14; 14; 15 | 26; 27; 29 |
| store killed; slow; read-only; down as the agents start | `global-outage` | 1,201 | 250 | 14 each | 28; 24; 25; 23 |
| Primary killed | `failover`, `full-fleet` | 1,201 | 500 | 56; 70; 54; 72 | 80; 90; 78; 90 |
| Primary frozen | `failover` | 240 | 2,500 | 1,958; 1,976 | 2,031; 2,055 |
| Primary's disk stalled | `failover` | 240 | 2,500 | 2,051; 2,064 | 2,078; 2,098 |
| Primary cut off, 240 at once | `failover` | 240 | 2,500 | 2,372; 2,383 | 2,438; 2,451 |
| A cell cut off | `full-fleet` | 909 | 5,000 | 3,495; 2,101 | 3,668; 2,361 |
| 12 of a cell's machines lose power | `full-fleet` | 600 | 5,000 | 1,216; 1,043 | 2,369; 1,211 |
| Follower's machine gone for good | `full-fleet` | 162; 161 | 25,000 | 21,318; 20,062 | 22,155; 20,162 |
| Switchover, with no write failed | `switchover` | 1,225 | 100 | | 45 |
| 3,000 deferred failovers, from the store's return | `stampede` | 3,000 | 5,000 | 1,372; 1,396 | 3,089; 3,019 (maxima) |

The fleet acknowledged 404,559 to 409,997 writes a second, against a goal of 400,000; `stampede` took fewer, since most shards were down for half of
it. The load was fixed, so this is not the fleet's limit. In `global-outage` a write took 6 ms at the median, and 15 at p99. In `full-fleet` the partition and the power loss were real,
made from outside the machines, and two machines were cut off and lost power for good.

In the stampede the global store's p99 was 20 and 28 ms (goal 50), and each failover took 1.00 lock attempts (goal 1.2). The slowest replica
repair took 55 and 49 ms, against 59 and 39 before it.

#### Where the time goes

Medians by the agents' own account. The floor is what the protocol can't do without.

| Repair | Step | Full fleet | One machine | Floor |
| --- | --- | --- | --- | --- |
| wrong setting | lock | 5.3 | 2.1 | one write to the cell's store |
| | mend | 4.7 | 1.2 | a call, a sync of the token, and a round trip to confirm the primary |
| killed primary | lock | 7.2 | 2.4 | one write to the global store |
| | fence | 3.7 | 1.4 | a round trip and a sync |
| | sync | 5.5 | 0.8 | none if the logs are equal, else two round trips and a sync |
| | recheck | 2.9 | 0.4 | a round trip |
| | commit | 7.2 | 2.3 | one write to the global store |
| | announce | 3.5 | 1.5 | a round trip and a sync |

#### How cost grows

`global-outage`, at 114 writes a second for each shard, on 8-core machines. The first three rows are from builds up to `a1f0575`, and the first two had no added delay between cells.

| Machines | Replicas | Writes/s | Replicas' cores | µs for each write | Repair p99 or maximum, store silent |
| --- | --- | --- | --- | --- | --- |
| 12 | 1,200 | 41,000 | 16.3 | 398 | 96 |
| 48 | 6,000 | 205,000 | 70.5 | 344 | 61 |
| 96 | 12,000 | 410,000 | 130.4 | 318 | 38 |
| 96, at `a900762` | 12,000 | 410,000 | 112.2 | 274 | 26 |

The 48-machine drill failed its count of needless failovers, which took in the machines' shutdown; its promises held.

#### The control plane at ten times the size

`control-plane`, with packed replicas and 2,000 writes a second, once each on the 96 machines. Agents' cost is for each 1,000 replicas watched.

| Packed replicas | Agents | Cores (goal 0.25) | MB (goal 150) | Records read while quiet | Wrong setting, store silent, p99 |
| --- | --- | --- | --- | --- | --- |
| 12,000 | 8 | 0.041 | 35 | 0 | 22 |
| 120,000 | 80 | 0.051 | 50 | 0 | 84 |

Cost is **not quite flat**: ten times the fleet takes 1.2 times the CPU for each replica, and 1.4 times the memory. Every agent keeps every shard's record and spec, compressed.
Under the full load, with replica processes, agents used 0.04 cores and 73 MB.

#### A 20-minute outage

`stampede --size one-machine --length 21m`, with 11,000 packed replicas on 8 machines. All 3,000 shards took writes 3,071 ms after the
store returned, its p99 was 14 ms, and each failover took 1.00 lock attempts. The slowest replica repair meanwhile took 56.4 ms
against 27.9 before, which just **misses** the goal of twice the usual.

### One machine

    make bench BENCH='--runs 3 --out results'    # about 75 minutes

450 shards, 1,500 replica processes and 5,500 writes a second, on a 32-core AMD EPYC virtual machine with one virtio disk, which holds all data.
Stores, agents and clients share the machine. `stampede` has 11,000 packed replicas and a 25 s outage. The table gives each of three runs at `a900762`, with misses in bold.

The [baseline](baseline.md) is built from the same parts, but polls each second, lists its cell each time, and takes the global lock for every repair. It ran once,
at `3d47f32`, while more other work shared the machine: its processors were 43 to 74% busy in all, against 14 to 45% in cellmend's runs. † marks a run in which it broke P1.

| Case | Drill | Samples | Goal | cellmend | Baseline |
| --- | --- | --- | --- | --- | --- |
| Wrong setting, global store up | `global-outage` | 1,041 | 100 | 12.9; 11.8; 11.3 | 1,001 |
| store killed | `global-outage` | 1,041 | 100 | 12.6; 12.6; 11.4 | 9,675 |
| store silent | `global-outage` | 1,041 | 100 | 12.1; 12.4; 11.7 | 9,204 |
| store slow | `global-outage` | 1,041 | 100 | 11.2; 12.3; 11.9 | 21,830 |
| store read-only | `global-outage` | 1,041 | 100 | 11.4; 12.4; 11.5 | 9,482 |
| store down as the agents start | `global-outage` | 1,041 | 100 | 11.7; 12.1; 12 | 9,525 |
| killed, as a multiple of up | `global-outage` | 1,041 | 1.1 | 0.98; 1.07; 1.01 | 9.67 |
| Every follower of a cell wrong | `followers` | 789 | 3,000 | 154; 146; 113 | unfinished † |
| Follower killed | `followers` | 1,081 | 1,000 | 85.9; 84.3; 82 | unfinished † |
| Follower's disk of 64 MiB emptied | `followers` | 3 | 5,000 | 400; 340; 376 | not reached † |
| Follower's host gone | `host-gone` | 47 | 25,000 | 19,849; 18,834; 20,238 | 19,631 |
| Agent killed holding locks | `agent-loss` | 262 | 8,000 | 4,879; 4,390; 4,166 | 4,679 |
| Agent frozen holding locks | `agent-loss` | 262 | 8,000 | 3,865; 4,370; 4,731 | 4,721 |
| Primary killed | `failover` | 1,081 | 300 | 27.4; 31.3; 27 | 966 |
| Primary frozen | `failover` | 60 | 2,500 | 1,980; 1,993; 1,972 | 2,823 |
| Primary's disk stalled | `failover` | 60 | 2,500 | 2,024; 2,026; 2,027 | 2,978 |
| Primary cut off | `failover` | 60 | 2,500 | 1,976; 2,029; 1,981 | 2,873 |
| A cell loses power | `failover` | 110 | 5,000 | 344; 586; 387 | 1,055 |
| A cell cut off | `cell-loss` | 113 | 5,000 | 2,533; 2,119; 2,265 | 2,864 |
| Switchover: pause | `switchover` | 1,072 | 50 | 14.7; 16.6; 14.4 | 26.6 |
| writes failed | `switchover` |  | 0 | 0; 0; 0 | 0 |
| Convoy: repair with the lock held | `convoy` | 1,059 | 100 | 8.4; 8.1; 7.7 | unfinished † |
| as a multiple of with none | `convoy` | 1,059 | 1.1 | **1.11**; **1.21**; **1.15** |  |
| stalled after the fence | `convoy-fenced` | 74 | 2,100 | 831; 942; 962 | unfinished † |
| Stampede: from the store's return | `stampede` | 3,000 | 5,000 | 4,163; 4,682; 4,017 | 10,599 † |
| the store's requests | `stampede` | 2,462 | 50 | **371**; **680**; **441** | 1,618 † |
| lock attempts for each failover | `stampede` |  | 1.2 | 1.07; 1.12; 1.08 | 9 † |
| repairs, as a multiple of the usual | `stampede` | 350 | 2 | **46.1**; **27.2**; **51.4** | 7.95 † |
| Records read by a quiet fleet in 10 s | `discovery` |  | 0 | 0; 0; 0 | 30,000 |
| by an agent's start, for each shard | `discovery` |  | 4 | 2.9; 2.9; 2.9 | 16.2 |
| to inspect a shard | `discovery` |  | 10 | 0; 0; 0 | 12,000 |
| Do no harm: failovers | `do-no-harm` |  | 0 | 0; 0; 0 | 0 |
| % of writes that succeed on untouched shards | `do-no-harm` |  | 99.9 | 100; 100; 100 | 100 |
| Agent: cores for each 1,000 replicas | `cost` |  | 0.25 | 0.075; 0.066; 0.074 | 0.25 |
| MB for each 1,000 | `cost` |  | 150 | 121; 122; 123 | 114 |
| Idle replica: % of a core | `cost` |  | 0.3 | 0.081; 0.074; 0.082 | 0.078 |
| MB | `cost` |  | 15 | 3.87; 3.85; 3.87 | 4.47 |
| Writes a second | `global-outage` |  | 5,000 | 5,500; 5,500; 5,500 | 5,461 |

The baseline repairs nothing while the store is down, so those figures are the outage's length. Its variant that lists every cell for each shard read 36 million
records in a quiet 10 s. One of its switchovers was refused, so its `switchover` run did not pass.

#### The misses

- **In the stampede, the global store's requests** took 371 to 680 ms at p99. Its syncs share the disk with those of 3,000 failovers: with data on tmpfs
  the figure was 9 to 12 ms, and on several machines it is met.
- **Replica repairs in the stampede** took up to 818 to 1,262 ms, against 16 to 32 before it. On tmpfs they took 256 to 816 ms, so the disk is only part of it. The drill's own
  process, which times them, stalls under 3,000 probes, and packed hosts slow the repairs themselves ([journal](agent.md#slow-repairs-in-a-stampede-not-the-agent)).
- **With a shard's lock held,** a repair's p99 was 0.8 to 1.4 ms above that with none. The cause was not looked for.

#### On a slower disk

Some machines of the same kind have a disk that takes only 28,000 to 41,000 requests a second. The load fills it, and a failover's dozen
syncs queue behind it ([journal](disk-queue.md)). There the goal for a killed primary is often **missed**. These are alternating runs, before and after the changes that shorten that queue.

| Case | Goal | `9b350e3` | With the changes |
| --- | --- | --- | --- |
| `headline`: wrong setting, store killed | 100 | **385**; 36; 96 | 27; **105**; 93 |
| `headline`: longest of the killed primaries | 300 | **783**; **807**; **811** | **447**; 163; **455** |
| `failover`: primary killed | 300 | **779**; **1,097**; **3,978** | 108; **679**; **1,477** |
| `switchover`: pause | 50 | **69**; **90**; **160** | 41; 49; 45 |

In the runs that gave 3,978, 679 and 1,477, the hypervisor took 10 to 16% of the processors.

#### The highest rate

With `--rate`, in runs of 12 s, one machine took 30,000 writes a second with none failed, at a median of 153 ms. Runs at 20,000 and 25,000 each once fell 4 to 9% short, and at 40,000 it falls behind.

### Long runs

`chaos` passed on each of seeds 1 to 64 at `e115b7e`, with 22,492 faults and 2,739 failovers in all. Over 30 minutes its memory, disk and goroutines level off within the first 10:

    bin/cellmend drill drills/chaos.yaml --length 30m --json

The table gives `footprint.all`: the median of the run's middle third, and then of its last. The drill fails if any grows by over 10%.
Restarts can hide a leak, so the last run leaves out the three steps that kill agents, cell stores and hosts. All passed. The first had a 4-core machine and its disk to itself, at
`a900762`. The others had their data on a tmpfs, on 32 cores shared with other work (load average 45 to 200).

| Run | Faults | Failovers | Memory, MB | Disk, MB | Goroutines |
| --- | --- | --- | --- | --- | --- |
| `chaos` | 11,220 | 1,124 | 914 to 909 | 398 to 412 | 4,533 to 4,583 |
| `chaos` | 11,220 | 1,112 | 1,044 to 1,044 | 581 to 585 | 4,559 to 4,605 |
| With only replicas killed | 10,683 | 1,127 | 1,146 to 1,170 | 386 to 403 | 4,987 to 4,909 |
