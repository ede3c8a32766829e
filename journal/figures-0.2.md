# Version 0.2's figures

This is the manual's page of figures as it stood for version 0.2, which is "this version" below. It has the only figures for some rows.

These are cellmend's goals, and what was measured against each. **Misses are in bold.** Figures are for the simdb engine, with the default configuration and mutual TLS.
[performance.md](../docs/performance.md) has those for PostgreSQL.

## Method

    make build
    bin/cellmend drill drills/NAME.yaml --size one-machine --json               # this version
    bin/cellmend drill drills/NAME.yaml --size one-machine --json --from DIR    # version 0.1's programs, in DIR

`make bench` runs the drills and prints each goal beside its figure ([drills.md](../docs/drills.md#the-bench)).

- The fleet is 450 shards and 1,500 replica processes, taking 5,500 writes a second. It shares a 32-core AMD EPYC virtual machine and its one ext4 disk with the stores, agents and clients, and nothing else.
- Load is open-loop and skewed, and every answer is checked. A write is acknowledged once it is synced on the primary and in another cell.
- A clock starts when the fault is injected, and no agent is told. Times are wall times, in milliseconds unless a unit is given.
- A *repair* ends when the replica, asked directly, has the right settings, follows the current primary, and has applied a write that was sent after the fault.
- An *outage* ends at the first write that was sent after the fault and acknowledged.
- A figure is the p99 of 1,000 samples or more, and otherwise the maximum.
- The two versions ran in turn, three times each, and every run is listed. Every promise held in each, with no needless failover. The hypervisor withheld some processor time from 0.1's first runs.
- † marks a figure from an earlier run of 0.1, at times on a smaller or busier fleet. ‡ marks one from an experiment with three replicas on four busy cores ([journal](large-shards.md)), which is no drill's verdict.

## Repairs

The global store is down, except in `host-gone`.

| Case | Drill | Samples | Goal | Version 0.1 | This version |
| --- | --- | --- | --- | --- | --- |
| Wrong setting, calm fleet | `headline` | 1,041 | no slower | 126; 25; 28 | **35; 50; 55** |
| with an agent killed | `repairers-fail` | 240 | 300 | 4,374; 4,067; 3,615 | 114; 115; 119 |
| with an agent frozen | `repairers-fail` | 240 | 300 | 4,223; 3,629; 4,102 | 112; 116; 115 |
| with an agent whose requests are all lost | `repairers-fail` | 240 | 500 | 7,023; 7,046; 7,073 | 321; 243; 252 |
| with the cell store's leader frozen | `repairers-fail` | 920 | 400 | 2,381; 2,418; 2,627 | 312; 275; 285 |
| with the cell store's leader killed | `repairers-fail` | 920 | 400 | 1,268; 1,390; 1,255 | 187; 165; 166 |
| A primary's wrong setting, with no term change | `primary-settings` | 1,051 | 100 | waits for the global store | 49; 39; 87 |
| Follower hung | `hung` | 20 | 2,000 | 7.1 s † | **2,434; 2,561; 2,279** |
| Every follower of a host hung | `hung` | 32 | 10,000 | 74 to 81 s †, for a host or a cell | 3,318; 3,488; 3,412 |
| Every follower of a cell hung | `hung` | 263 | 10,000 | the same | 5,283; 6,050; 6,542 |
| Follower's host gone, with little data; the goal is for up to 64 MiB | `host-gone` | 47 | 10,000 | 19,849; 18,834; 20,238 † | 6,970; 6,896; 6,988 |
| Follower killed, 1 GiB in 20 million keys | `large-shards` | | 10 s | 43 s, or never † | 8.2 to 9.5 s ‡ |
| Follower's disk emptied, the same data | `large-shards` | | 15 s | 42 s † | 9.5 to 11.4 s ‡ |
| its source's write p99, against the usual | `large-shards` | | 2 times | not measured | **15 to 25, against 1.0 to 1.3** ‡ |

In a calm fleet the median repair is as it was, 13 to 16 ms. The cause of the longer tail is not known.
While an agent's requests are lost, the median is 111 to 113 ms, where 0.1's was 18 to 26.

## Write outages

| Case | Drill | Samples | Goal | Version 0.1 | This version |
| --- | --- | --- | --- | --- | --- |
| Primary killed | `headline` | 521 | no slower | 691; 157; 187 | 194; 104; 111 |
| with 4 GiB in memory | `large-shards` | | 300 | 0.7 to 1 s † | 38 to 43 ‡ |
| with an agent frozen | `machines-fail` | 50 | 300 | 382; 246; 245 | 248; 143; 160 |
| with the global store's leader frozen | `machines-fail` | 130 | 1,000 | 2,311; 2,536; 2,418 | 182; 178; 171 |
| Primary's machine silent | `machines-fail` | 59 | 1,250 | 2,090; 2,089; 2,182 | **1,465; 1,388; 1,304** |
| Primary alone silent, cut off or stalled | `failover` | | 1,250 | 1,972 to 2,029 † | not measured |
| Primary frozen, with `failover-after: 200ms` | `failover-after` | 3 | 350 | not measured | 290; 296; 289 |
| Primary cut off, with the same | `failover-after` | 3 | 350 | not measured | 283; 289; 288 |
| Any cell cut off, even with the global store's leader | `machines-fail` | 528 | 1,500 | 4,260; 3,489; 3,449 | **2,037; 1,975; 1,875** |
| Primary alive but sick, until the usual latency | `sick-primary` | | 5,000 | never | not measured |
| 3,000 deferred failovers, from the store's return | `stampede` | | 1,500 | 3.0 s on 96 machines † | not measured |
| PostgreSQL: primary silent | `postgres-outage` | | 1,500 | 2.0 s † | not measured |
| PostgreSQL: a term change that keeps the primary | `postgres-kept` | | 100, and no session dropped | 1 to 2.7 s, with sessions dropped † | not measured |

## Capacity and cost

| Case | Goal | Version 0.1 | This version |
| --- | --- | --- | --- |
| Machines of 8 cores for 12,000 replica processes and 400,000 writes a second, meeting the goals above | 32 | 96, to its own goals † | **[not met on 32](#32-machines)** |
| Replicas' CPU for each write, µs (`cost`) | half | 1,293; 1,109; 1,166 | **1,585; 1,590; 1,481** |
| The highest rate with write p99 under 50 ms | twice | not measured | not measured; [on four cores](write-cost.md#the-highest-rate), **no clear gain** |
| Acknowledged writes at 2 to 10 times capacity | 80% of capacity | fall to zero † | not measured; [on four cores](overload.md), 2,280 a second at twice capacity and 2,110 at ten times |
| A write's longest stall for a snapshot, at 20 million keys | 50 | 2.5 s † | 48; **57** ‡ |
| A replica's memory, with 1 GiB in 20 million keys | 2 times the data, plus 32 bytes a key | 5 to 8 GB † | 1.3 to 1.4 GiB ‡ |
| Agent CPU and memory for each replica, at ten times the fleet | 1.1 times | 1.2 and 1.4 times † | not measured |
| Operator commands at 36,000 shards, or with 1,000 holds | 500, with repairs unaffected | 1.1 s to add a hold † | not measured |
| Agent: cores for each 1,000 replicas (`cost`) | 0.25 | 0.121; 0.102; 0.106 | 0.137; 0.131; 0.126 |
| Agent: MB for each 1,000 replicas | 150 | 120; 121; 123 | 128; 131; 130 |
| Idle replica: % of a core | 0.3 | 0.098; 0.088; 0.090 | 0.100; 0.105; 0.105 |
| Idle replica: MB | 15 | 3.98; 3.92; 3.96 | 4.99; 4.96; 5.00 |

**This version costs more than 0.1**, which is also a miss: by the medians, 36% more CPU for each write at this load, 26% more memory for an idle replica, and 24% more CPU for an agent.
A write costs less when a shard has more of them, and so does the difference ([journal](write-cost.md)).

## Where the time goes

Medians in `headline`, by the agents' own account: the range of three runs. The floor is what the protocol can't do without.

| Repair | Step | This version | Floor |
| --- | --- | --- | --- |
| wrong setting | lock | 5.0 to 6.1 | one write to the cell's store |
| | mend | 3.5 to 4.4 | a call, a sync of the token, and a round trip to confirm the primary |
| killed primary | lock | 4.8 to 7.9 | one write to the global store |
| | fence | 3.4 to 5.3 | a round trip and a sync |
| | sync | 1.9 to 3.0 | none if the logs are equal, else two round trips and a sync |
| | recheck | 0.8 to 1.0 | a round trip |
| | commit | 4.8 to 7.6 | one write to the global store |
| | announce | 3.2 to 4.8 | a round trip and a sync |

A silent primary has a floor of one second, the pause that must depose nobody. The median outage is 1,239 to 1,328 ms for a silent machine, and 1,608 to 1,641 for a cell that is cut off.

## 96 machines

`full-fleet` ran twice at `a8e1ef3`: 3,600 shards and 12,000 replica processes on 96 virtual machines of 8 AMD EPYC cores, offered 410,000 writes a second, with no delay added between cells.
The partition and the power cuts were real, and the two destroyed machines lost power for good. The second run **passed**: every promise held over 60.6 million writes, 3,699 faults and 2,798 failovers, none needless.
The first has no verdict, since one machine's history was not collected, and its figures are those of the other 95.

| Case | The drill's goal | First run | Second run |
| --- | --- | --- | --- |
| Acknowledged writes a second | 400,000 | 398,610 | 404,122 |
| Wrong setting, with the global store up; silent | 250 | 136; 115 | 125; 112 |
| Primary killed | 500 | 336 | 246 |
| A cell cut off | 5,000 | **6,858** | 3,630 |
| 12 of a cell's machines lose power | 5,000 | 2,243 | 2,238 |
| Machine destroyed, until its replicas are replaced | 25,000 | 10,471 | 9,530 |

Wrong settings and killed primaries take **three to five times as long as in [0.1's runs](#version-01-on-96-machines)**, and a write's median is 12 to 14 ms, against 6. Those runs were on another day, so the machines may account for some of it.

## 32 machines

3,600 shards and 12,000 replica processes on 32 virtual machines of 8 AMD EPYC cores, with a 3 ms round trip between cells. Tunnels used over a core of each machine, and
the drill's own clients used 22 cores in all. The machines were 94 to 97% busy. Each figure is from one run. **The goal of 32 machines is missed.**

| 410,000 writes a second offered; every promise held | Version 0.1 | This version |
| --- | --- | --- |
| Acknowledged writes a second | 400,878 | **389,576** |
| A write: median; p99 | 65 ms; 3.9 s | 78 ms; 6.8 s |
| Wrong setting: p99 | 1.5 s | **2.2 s** |
| Primary killed: median; maximum | 367 ms; 2.2 s | **439 ms; 4.4 s** |
| Replicas' cores | 117 | 120 |
| Memory in all, GB | 73 | 86 |

`full-fleet` **failed** on those machines, at 200,000 writes a second with real power cuts and partitions. P2 to P4 held, and no write was seen lost. But:

- A cut-off cell's slowest shard took **9.6 s**.
- **P1 was broken.** Of 750 replacements, 8 took 30 to 32 s. The slow start that caused it has been removed, and the drill has not been run there again.
- **5 shards stayed down**, and could not be read back. The likely cause is that their primary's machine was destroyed while another member was still unproven after its power cut.

The [journal](many-machines.md#version-02-on-32-machines) has what these runs and an earlier failed one found.

## Chaos

At `a8e1ef3`, `chaos` passed on **90 of 96** seeds (301 to 396), each on a machine of its own. None broke a promise.

| Seeds | Failure |
| --- | --- |
| 314, 340 | `status` called a shard healthy for 5 s while a blocked port kept new clients out, amid partitions and packet loss |
| 344, 355 | one needless failover |
| 368, 376 | A shard of five stayed down, and could not be read back: its primary and a follower lost power while a third member was gone for good. That needs a waiver, and the drill no longer does it |

## Measured only on version 0.1

Nothing from here on has been measured on this version. The goals still hold for it. The [journal](measuring-0.2.md#version-01s-runs) has every run, 0.1's misses, and a polling controller for comparison.

### Version 0.1 on 96 machines

The same fleet on 96 such machines acknowledged 404,559 to 409,997 writes a second, at a median of 6 ms, and every promise held.

| Case, on version 0.1 | Its goal | p99 or maximum, over all runs |
| --- | --- | --- |
| Wrong setting, with the global store up, or down in any way | 250 | 23 to 34 |
| Primary killed | 500 | 78 to 90 |
| Primary frozen, stalled or cut off | 2,500 | 2,031 to 2,451 |
| A cell cut off | 5,000 | 2,361 to 3,668 |
| 12 of a cell's machines lose power | 5,000 | 1,211 to 2,369 |
| Switchover, with no write failed | 100 | 45 |

### 1,000 machines

On 1,000 virtual machines of one core, version 0.1 passed `full-fleet` with 404,134 acknowledged writes a second, 60.6 million in all with none lost, through 4,252 faults and 2,690 failovers.
The drill made its own partition and power loss. That network delays packets between machines that have not spoken lately, so repair times are not quoted.

### Other goals on one machine

| Case, on version 0.1 | Drill | Goal | Three runs |
| --- | --- | --- | --- |
| Every follower of a cell wrong | `followers` | 3,000 | 154; 146; 113 |
| Follower killed | `followers` | 1,000 | 86; 84; 82 |
| Follower's disk of 64 MiB emptied | `followers` | 5,000 | 400; 340; 376 |
| A cell loses power | `failover` | 5,000 | 344; 586; 387 |
| Switchover's pause, with no write failed | `switchover` | 50 | 15; 17; 14 |
| Repair with the shard's lock held, against none | `convoy` | 1.1 times | **1.11; 1.21; 1.15** |
| The global store's p99 in a stampede | `stampede` | 50 | **371; 680; 441** |
| Repairs in a stampede, against the usual | `stampede` | 2 times | **46; 27; 51** |
| Records read by a quiet fleet | `discovery` | 0 | 0; 0; 0 |
| Failovers for overload, clock steps or pauses under 1 s | `do-no-harm` | 0 | 0; 0; 0 |

On a slower disk, which the load fills, a killed primary took up to 1.5 s ([journal](disk-queue.md)).

### Clients and tools

Version 0.1's medians, on a busy 32-core virtual machine with data on tmpfs.

    go run ./experiments/clients -dir /dev/shm/lab

| Commands a second, on 12 shards | Go client | go-redis, through a gateway |
| --- | --- | --- |
| 1 caller, 16 B | 3,300 | 2,500 |
| 50 callers, 16 B | 69,000 | 32,000 |
| 8 callers, pipelines of 100, 16 B | 420,000 | 150,000 |
| 4 callers, pipelines of 10, 1 MiB | 940 | 580 |

    experiments/reports/measure.sh /dev/shm/lab SHARDS

| Command, with no write load | 12 shards | 450 shards | 3,600 shards, packed |
| --- | --- | --- | --- |
| the slowest of `status`, `faults`, `explain` and `history` (goal 500) | 35 | 35 | 65 |
| the same, with the global store silent and five of eight agents frozen | 135 | 141 | 176 |
| `apply`, adding a twelfth of the shards | 186 | 214 | 446 |
| `drain CELL` | 55 | 271 | 1,747 |
| `lab up` | 1,683 | 2,693 | 6,475 |

`cellmend drill check` judged 523,000 writes in 1.9 s, with 144 MB.

### Long runs

    bin/cellmend drill drills/chaos.yaml --length 30m --json

In three runs of 30 minutes, one of which killed only replicas, version 0.1's memory, disk and goroutines grew by under 5% from the middle third to the last.
The drill allows 10%. Repair histories, audit trails and logs were still filling towards their limits.

## The PostgreSQL port of 0.1

**The relay and the port cost under 10% of the throughput for a single insert, which is the goal, and miss it for the other loads.**
These are three runs of `--cases pgbench`, on one ext4 disk of a 32-core virtual machine that ran nothing else. Each run loads the two systems in turn, three times
for 3 s, and gives the medians. The table has the middle run's transactions a second, latency, and the cores that the machine used. Clients are on loopback, with no TLS.

| Load | Clients | cellmend 0.1 | Plain synchronous replication, under Patroni | Cost in each run |
| --- | --- | --- | --- | --- |
| one insert | 1 | 978 (1.02 ms, 1.5 cores) | 1,004 (1.00 ms, 1.4) | 7%, 5%, 3% |
| one insert | 16 | 8,577 (1.87 ms, 4.8) | 9,434 (1.70 ms, 4.2) | 9%, 8%, 10% |
| insert returning a `serial` | 16 | 7,895 (2.03 ms, 4.7) | 9,892 (1.62 ms, 4.3) | **20%, 19%, 21%** |
| TPC-B-like | 1 | 458 (2.18 ms, 1.5) | 545 (1.83 ms, 1.2) | **14%, 16%, 23%** |
| TPC-B-like | 16 | 3,959 (4.04 ms, 8.0) | 4,509 (3.55 ms, 6.4) | **12%, 14%, 14%** |
| one skewed read | 1 | 5,076 (0.20 ms, 1.5) | 6,211 (0.16 ms, 1.1) | **18%, 18%, 20%** |
| one skewed read | 16 | 67,126 (0.24 ms, 8.9) | 106,385 (0.15 ms, 9.6) | **36%, 37%, 35%** |
