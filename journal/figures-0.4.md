# The figures of 0.4

This entry has every run behind [the performance page](../docs/performance.md), and the figures that those replaced.

Each sitting had a fresh 32-core virtual machine, on which 0.3 (`7f971c8`) and 0.4 took turns. No run is left out. Times are in ms, as median/p99/slowest, or median/slowest below 1,000 samples.
"Wait" is the seconds for which the machine's processors waited for the physical host during the whole turn, and that turn's length.

## A regression that was the drill's

At `92c9a090`, a wrong setting's p99 was 21.4, 19.3 and 21.6, against 0.3's 10.3, 12.8 and 12.0. Every write of the first two seconds also ended at about 2.5 s.
We first suspected the client's TLS, the password's rounds and the ticks. But the drill read its meter after its start, and that reading had come to list every replica's children.
So the load began about two seconds late, as one burst, just before the first faults. The drill now reads its meter first. A `measure` step's window is still late by that much.

| `headline` | Wait | Writes' p99 in the first second | Wrong setting | Killed primary | Cores: agents, hosts |
| --- | --- | --- | --- | --- | --- |
| 0.3 | 38 in 49 | 388 | 5.8/16.7/27.7 | 113/554 | 1.48, 0.30 |
| `baf73e49` | 8 in 54 | 198 | 5.6/16.4/25.3 | 51/149 | 1.42, 0.42 |
| 0.3 | 1 in 48 | 323 | 4.6/8.7/16.2 | 44/170 | 1.27, 0.24 |
| `baf73e49` | 22 in 53 | 202 | 5.6/14.2/24.6 | 78/209 | 1.49, 0.44 |
| 0.3 | 13 in 47 | 342 | 5.1/14.4/21.8 | 55/248 | 1.37, 0.25 |
| `baf73e49` | 4 in 55 | 191 | 5.1/10.8/14.2 | 48/154 | 1.38, 0.41 |

The burst is gone, and the p99s overlap. On a calm host the median may still be 0.5 to 1 ms worse than 0.3's, after the follower is following. We did not find why.

## Other drills, once each

| Figure | 0.3 | `baf73e49` |
| --- | --- | --- |
| `machines-fail`: wait | 187 in 97 | 37 in 99 |
| a killed primary, with an agent frozen; with the store's leader frozen | 30/191; 42/244 | 34/162; 31/167 |
| a silent machine; a cell cut off | 1,318/1,420; 1,945/2,301 | 1,278/1,368; 1,650/1,838 |
| `repairers-fail`: wait | 4 in 80 | 1 in 84 |
| an agent frozen; killed; with its requests lost | 4.9/62; 5.3/26; 107/221 | 5.2/60; 4.8/30; 108/419 |
| the cell store's leader frozen; killed | 4.4/13; 4.4/9 | 4.5/15; 4.4/19 |
| `cost` and `write-cost`: wait | 1 in 99 | 6 in 108 |
| `cost`, loaded: cores of replicas, agents, hosts | 5.35, 0.38, 0.03 | 5.66, 0.51, 0.23 |
| idle | 1.38, 0.37, 0.03 | 1.32, 0.44, 0.19 |
| `write-cost`: a write | 13.5/27.5/265 | 13.6/25.5/92 |
| cores of replicas, agents, hosts | 3.63, 0.12, 0.007 | 3.64, 0.16, 0.046 |

All passed. Hosts and agents pay for [verdicts on machines](machine-verdicts.md#what-it-costs): reading the kernel's counts is 30% of a host's profile. Memory is up by 4 to 18%, which we did not trace.
Nor did we trace the slowest repairs with lost requests or a killed leader, each of which is one sample.

## The final code on simdb

| Build | Wait | `headline`: setting | Its killed primary | `failover`: killed | Frozen | Disk stalled | Cut off | Cell lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3 | 1,532 in 184 | 5.4/18.4/34 | 50/151 | 15,707/56,337 | 9,462/26,367 | 9,796/9,975 | none timed | 3,447/3,723 |
| `d368001a` | 572 in 174 | 11/52.9/85 | 807/2,830 | 797/2,498/2,948 | 1,085/1,242 | 1,084/1,104 | 1,222/1,341 | 721/808 |
| 0.3 | 44 in 135 | 5.7/14.6/33 | 71/339 | 63/272/410 | 1,089/1,114 | 1,085/1,114 | 1,256/1,302 | 724/858 |
| `d368001a` | 3 in 143 | 5.4/11.5/24 | 47/117 | 38/85/123 | 1,080/1,138 | 1,083/1,114 | 1,276/1,348 | 567/660 |
| 0.3 | 3 in 130 | 3.9/9.1/31 | 30/64 | 35/64/78 | 1,080/1,098 | 1,082/1,110 | 1,214/1,263 | 618/693 |
| `d368001a` | 2 in 140 | 5.1/9.6/13 | 35/85 | 33/110/183 | 1,082/1,138 | 1,081/1,094 | 1,246/1,298 | 586/601 |

The first `failover` of 0.3 broke P1, with five needless failovers. The others passed. Against 0.3's one calm run, a killed primary's p99 is worse, for no reason that we know.

## Real databases

| Drill | Build | Wait | Verdict | Wrong setting | Killed follower | Killed primary | Cell cut off | Replicas' cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `postgres-40` | 0.3 | 1,019 in 112 | its clients could not connect | | | | | |
| | `d368001a` | 1,735 in 176 | P1 broke, and logins timed out | 434/30,986 | 19,464/24,580 | 16,536/19,674 | none timed | 5.9 |
| | 0.3 | 1,160 in 128 | P1 broke | 22,437/32,994 | 31,819/33,470 | 31,654 | unfinished | 9.2 |
| | `d368001a` | 1,409 in 270 | passed | 36/1,599 | 283/378 | 268/384 | 1,847/2,369 | 6.8 |
| | 0.3 | 1 in 56 | passed | 34/87 | 371/414 | 359/490 | 1,821/2,129 | 11.3 |
| | `d368001a` | 3 in 209 | passed | 15/27 | 158/175 | 162/223 | 1,470/1,648 | 3.9 |
| `postgres-search` | `d368001a` | the same turn | passed, at 3,598 writes a second | 22/46/81 | 176/206 | 201/283 | 4,414/9,493 | 11.8 |
| `postgres-fleet` | `86d90061` | 187 in 217 | passed, at 3,981 | 34/110/349 | 290/689 | 304/1,053 | 3,793/4,515 | 12.1 |
| `mysql-fleet` | `86d90061` | 52 in 118 | passed, at 1,988 | 22/68/255 | 212/259 | 42/73 | 1,268/1,330 | 8.5 |

The cores of 0.3 count only the guards, and those of 0.4 the servers too. `postgres-region-loss` ran in the turn that waited 1,409 s, and was ended after 200 s with no result.

The slow cases ran four at a time, on eight cores each. At `86d90061` the wait was 2 s in 149. At `d368001a` they were in the turn that waited 1,735 s, and `idle` did not end within its 90 s.
The page has both runs. There was no time for a third, nor to run 0.3 beside them.

## Earlier figures

The manual had these until the runs above replaced them. Each is of 0.3, or of a commit on the way to 0.4, as it says.

### Method

    make build
    bin/cellmend drill drills/NAME.yaml --size one-machine --json

`make bench` runs the drills, and prints each goal beside its figure and its floor on that machine (drills.md).

- **One machine** is 450 shards and 1,500 replica processes, taking 5,500 writes a second. They share a 32-core AMD EPYC virtual machine and its one disk with the stores, agents and clients.
- **The full fleet** is 3,600 shards and 12,000 replica processes, offered 410,000 writes a second, on virtual machines of 8 such cores. Its partitions and power cuts are real.
- Load is open-loop and skewed, and every answer is checked. A write is acknowledged once it is synced on the primary and in another cell.
- A clock starts when the fault is injected, and no agent is told. Times are wall times, in milliseconds unless a unit is given.
- A *repair* ends when the replica, asked directly, has the right settings, follows the current primary, and has applied a write that was sent after the fault.
- An *outage* ends at the first write that was sent after the fault and acknowledged.
- A p99 is of 1,000 samples or more. Versions 0.2 and 0.3 ran in turn on the same machines, three times each, and every run is listed. A row that says otherwise is weaker evidence.
- A floor is what the protocol can't do without, at a round trip of 1 ms. **Between the full fleet's busy machines a round trip took about 8 ms**, so its figures are far above their floors.

### Version 0.3 against 0.2

The `headline` and `failover` drills on one machine, on simdb, at commit 7523d05. **Every later section's timings are from before this version's fixes for correctness**, and from other machines.

| Case | Version 0.2 | Version 0.3 |
| --- | --- | --- |
| `headline`: a wrong setting with the global store down: median | 20.4; 14.7; 12.4 | 4.3; 4.7; 4.1 |
| p99 | 121; 40; 27 | 7.8; 10; 8.4 |
| `headline`: a killed primary's outage: median | 58; 47; 43 | 39; 43; 37 |
| slowest of 521 | 321; 159; 150 | 113; 122; 86 |
| `failover`: a killed primary's outage: median | 91; 54; 41 | 41; 40; 38 |
| p99 | 2,445; 169; 149 | 81; 73; 76 |
| a frozen primary: slowest of 60 | 1,227; 1,164; 1,266 | 1,091; 1,095; 1,093 |
| a stalled disk: slowest of 60 | 1,124; 1,123; 1,106 | 1,112; 1,096; 1,095 |
| a primary that is cut off: slowest of 60 | 1,687; 1,580; 1,488 | **1,258; 1,469; 1,293** |
| a cell that loses power: slowest | 829; 893; 917 | 717; 700; 684 |

Every promise held in these runs. The first of 0.2 met a crowded physical host. The [journal](cost-of-fixes.md) has two earlier sets, in which one run failed.

### Repairs

The global store is down.

| Case | Size | Floor | Goal | Version 0.2 | Version 0.3 |
| --- | --- | --- | --- | --- | --- |
| Wrong setting: median | one machine | 0.8 | half | 20.4; 15.7; 29.3 | 4.3; 4.4; 5.0 |
| p99 | one machine | | 0.4 times | 79; 40; 138 | 8.2; 14; 11.2 |
| median | 64 machines | 5 | 8 | 76; 68; 63 | **33; 32; 32** |
| p99 | 64 machines | | 20 | 318; 273; 301 | **146; 132; 280** |
| with a member of the cell's store frozen or killed: slowest | 120 shards | as when calm | as when calm | not run | 12.1; 8.9; 8.4 |
| with an agent killed: slowest | 120 shards | | 60 | not run | 30; 29; 28 |
| with an agent frozen: slowest | 120 shards | | 60 | not run | **111; 66**; 60 |
| on six full cores: p99 | 180 shards | as when calm | 150 | 10 s; 27 s; never | 133; 138; **169** |
| Follower hung: slowest | one machine's part | 1,000 | 1,300 | 2,105 to 2,265 | **1,459 to 1,773** |
| Follower killed, 1 GiB in 20 million keys; each version on a machine of its own | 8 cores | | 5 s | 8.4; 11.6; 12.1 s | 3.6; 4.2; 4.6 s |
| A reseed: its source's write p99, against the usual; one run, on a shared disk | 8 cores | | 2 times | 8 to 25 times | **3.6 times** |
| A write's median, where a sync takes 8 ms | 36 shards | 12 | 20 | 128 to 133 | 18.5; **20.3; 20.7** |
| 11,000 packed replicas start; one run | 32 cores | | 15 s | not in 200 s | 13.7 s, on a tmpfs |

On one machine, a repair's 3.5 to 4.5 ms are about 0.6 to notice, 1.2 to sync the token, 0.25 to follow, and 1.5 for the ordinary write that ends it ([journal](repair-time.md)).

### Write outages

| Case | Size | Floor | Goal | Version 0.2 | Version 0.3 |
| --- | --- | --- | --- | --- | --- |
| Primary killed: median | 64 machines | 20 | 30 | 309; 258; 280 | **216; 186; 181** |
| slowest of 541 | 64 machines | | 75 | 1,061; 1,244; 1,138 | **947; 687; 783** |
| with an agent frozen: median | one machine | | | 36; 35; 31 | 29; 27; 25 |
| with the global store's leader frozen: slowest of 130 | one machine | | no slower | 317; 181; 188 | 174; **246; 229** |
| on six cores, past their capacity: slowest | 180 shards | | 400 | 6 to 19 s | **15 to 20 s** |
| Primary's machine silent: slowest of 59 | one machine | 1,020 | 1,100 | 1,501; 1,522; 1,368 | **1,474; 1,263; 1,278** |
| A cell cut off: slowest of 528 | one machine | 1,300 | 1,500 | 2,483; 1,998; 1,800 | **1,687; 1,695; 1,737** |
| median | 64 machines | | | 3,654; 3,544; 4,095 | 1,850; 1,865; 1,906 |
| slowest of about 890 | 64 machines | 1,300 | 1,500 | 8,917; 10,177; 10,474 | **3,242; 3,667; 3,225** |
| About 2,900 deferred failovers, from the store's return: slowest; one run | 64 machines | 700 | 1,000 | 16,150 | **4,016** |

A failover is about 20 round trips, where the protocol needs 16. In a mass event the limit is each agent's one scheduler ([journal](failover-time.md)).
The mends that follow a cut-off cell's failovers are slower than in 0.2: a median of 236 to 273 ms, against 159 to 177.

### Cost

The first two rows are one machine's share of the full fleet on 32: 112 shards and 12,400 writes a second, on 10 cores. They count all of those cores' time but the clients', who take 72 to 81 µs more.

| Case | Floor | Goal | Version 0.2 | Version 0.3 |
| --- | --- | --- | --- | --- |
| All CPU for each write, µs | a quarter | a third | 569; 603; 566 | **304; 297; 275** |
| A write: median, and p99 | | p99 20 | 6, 187; 9, 969; 6, 51 | 14, **26**; 14, **36**; 13, **25** |
| Replicas' CPU for each write at 12 a second for each shard, µs, on 7 cores | a third | 0.4 times | 1,766; 1,561; 1,786 | **1,239; 1,204; 1,098** |
| An idle replica: % of a core, on 7 cores | 0.016 | 0.03 | 0.16; 0.15; 0.19 | **0.12; 0.13; 0.09** |
| An idle replica: MB, in its first minute | 0.6 | 2.5 | 4.0 | **4.2** |
| The full fleet's replicas on 64 machines: cores | | | 192; 193; 194 | 143; 144; 142 |
| Machines of 8 cores for the full fleet | 8 | 16 | 64 | **64**: see below |

The median write is slower on a busy machine, since it waits for a tick. What remains above the floor is mostly the cost of waking a process whose memory has left the caches,
about five times for each batch ([journal](write-path.md#why-the-rest-is-hard)).

### How many machines

| Machines | Acknowledged writes a second, through the faults | A write's median | Verdict |
| --- | --- | --- | --- |
| 64, three runs of version 0.3 | 392,739 to 395,305 | 20 to 21 | Every promise held, with no needless failover. |
| 32 | 402,325 | 42 | No breach was seen, but two machines' histories were missing. |
| 24 | 397,046 | 67 | **P1 was broken** by replacements of up to 30.7 s, and there were 330 needless failovers. |
| 16 | 237,272 | 6,380 | **P1 was broken**, and a killed primary cost 24 s at the median, since the global store shared the full machines. |

The last three rows are one run each of `full-fleet` at `cb4bed6`, on machines that lost 5% of their time to the hypervisor. No write was seen lost, but none judged P5 in full.
Two later runs, on machines that lost 12 to 14%, were **much slower**. The [journal](fleet-by-machine.md) has all five.

### Fleets of real databases

Each row is one run of `drills/postgres-fleet.yaml` or `drills/mysql-fleet.yaml`. PostgreSQL's clients come through gateways, and its shards have 1 MiB of rows.
The 32 machines have 8 cores each, a real disk and 3 ms or more between them, and lost 11 to 12% of their time to the hypervisor. The [journal](postgres-fleet.md#the-whole-drill) has every run, and what each miss is made of.

| Fleet | Writes a second: offered; acknowledged | Wrong setting: p99 | Primary killed: median | A cell cut off: slowest | Verdict |
| --- | --- | --- | --- | --- | --- |
| 200 PostgreSQL shards on one machine; goals 50, 170 and 1,500 | 4,000; 3,977 | **124** | **328** | **3,851** | Every promise held. |
| 1,000 on 32 machines; goals 100, 300 and 2,500 | 20,000; 18,596 | **500** | **588** | **7,394** | P1 to P4 held. Five shards were not read back. |
| the same | 60,000; **34,455** | **3,092** | **1,216** | **8,923** | **P1 was broken** twice, with 37 needless failovers. P2 to P5 held. |
| 100 MySQL shards on one machine; goals 50 and 200 | | **88** | 49 | 1,307 | Every promise held. |

With `postgres-region-loss --shards 100 --size one-machine`, in one run, `region promote` promoted **90 of 100 shards** and asked to be run again. The slowest timed outage ended **24 s** after the command, where the goal is 10. Its clients search for their primaries.

### Random faults

| Check | Result |
| --- | --- |
| The simulation: 132,000 fresh seeds at `67c3461`, and as many at `0d508b5` and `db70493` | **8 fail**, of which 2 at the first commit: 5 by a late or missing failover, 2 by P1, and 1 by a needless move. None breaks P2 to P5. |
| `chaos` at `c58d95f`, seeds 1201 to 1214, two at a time on five cores | All 14 pass. **The goal is 50.** Just before its last three fixes, 22 of 26 did, and one of those failures is [still open](chaos-runs.md). |
| `postgres-chaos` at `c58d95f`, seeds 2101 to 2110, one at a time on five cores | All 10 pass. |

### Not measured on 0.3

A power cut to 1,500 followers, writes beside sick primaries, the control plane at ten times the fleet, commands with 1,000 holds, an external etcd's timings, and the clients' and tools' speeds.
Their goals still hold, and the [journal](figures-0.2.md) has the latest figures for most.

### An idle PostgreSQL replica

| | Goal | 0.3 | Early in 0.4 |
| --- | --- | --- | --- |
| thousandths of a core | 4 | 61.4; 54.9; 60.0 | 3.2; 3.3; 3.5 |
| MB, of which a plain server takes 17 | 15 more than plain | 95; 95; 99 | **36; 36; 36** |

These are three runs each of `cases/slow/postgres-idle --rounds 1 --seconds 10`, in turn, with 20 shards of PostgreSQL 15 on a quiet 32-core virtual machine. So short a count can miss the checks that run once a minute.

The drills `postgres-outage` and `postgres-chaos` use `pgx`, and are judged like any other. Each ran on seeds 1 to 20 with
version 0.1 and PostgreSQL 15, three at a time on a 32-core virtual machine, and all passed. The slowest in any run of `postgres-outage`:

| Case | Goal | Slowest |
| --- | --- | --- |
| a standby with a wrong source or paused replay, with the global store up or down | 1 s | 0.54 s |
| primary killed | 2 s | 0.28 s |
| primary frozen | 4 s | 2.12 s |

**A hung server, and a frozen WAL receiver or replay, miss the 1 s goal**, at 3 to 4 s, since a short pause must not pass for a fault. A receiver that froze in the middle of its work takes about 11 s.

On an overloaded machine the promises held, but a new login to any PostgreSQL server took up to a second, and [the measured repairs](postgres-repair-time.md) took longer than that.
A drill then also fails when it finds no healthy target in time, as `postgres-chaos` did in 2% of its runs with three on 8 cores. On a saturated disk a repair can [miss P1](postgres.md#drill-runs).

### PostgreSQL's throughput

Each statement crosses the gateway twice, and the replica's port twice. These are shares of the rate of a plain primary with two standbys, either of which completes a commit.

| `pgbench`, 16 clients | Between cells | 0.3's port | Port | Gateway | With `reads: lease`: port | Gateway |
| --- | --- | --- | --- | --- | --- | --- |
| one read | | 0.37; 0.36; 0.40 | 0.46; 0.47; 0.48 | 0.34; 0.37; 0.35 | 0.79; 0.75; 0.76 | 0.51; 0.53; 0.51 |
| TPC-B-like | | 0.36; 0.35; 0.34 | 0.45; 0.47; 0.45 | 0.41; 0.41; 0.44 | 0.44; 0.44; 0.52 | 0.43; 0.42; 0.44 |
| one read | 2 ms | 0.06; 0.07; 0.06 | 0.14; 0.13; 0.13 | 0.07; 0.07; 0.06 | 0.78; 0.75; 0.79 | 0.48; 0.51; 0.50 |
| TPC-B-like | 2 ms | 0.15; 0.15; 0.15 | 0.51; 0.57; 0.53 | 0.43; 0.37; 0.38 | 0.61; 0.63; 0.69 | 0.51; 0.51; 0.54 |

**All but one of the goals for the port are missed.** From the top they are 0.5, 0.55, none and 0.5, and with the lease 0.8, 0.7, 0.9 and 0.7.

The port's figures are of commit `12d433d` on eight cores, and the gateway's of `22f7e42`, which ran in turn with 0.3. Every run is listed. A run gave each way 3 s, with PostgreSQL 15 on a tmpfs and no client TLS, on a quiet 32-core virtual machine.
Beside the gateway, plain ran 45,000 to 59,000 reads a second, and 4,800 to 6,000 TPC-B transactions, or 2,800 to 3,300 at 2 ms. The figures include the primary's confirmations.
Where long queries keep every core busy, short reads keep less. A bulk load at the port keeps 0.59 to 0.66 of the plain rate.
The [journal](postgres-hops.md) says why the hops stay.

### Labs

An idle packed replica takes about 160 KB and 0.03 to 0.045% of a core, so 120,000 need several machines. A fault on one
process takes effect within about a millisecond of its recorded time, and a partition within about three
(`go test ./internal/lab -run - -bench Inject`).

### Other measurements of simdb

| Command | Measures |
| --- | --- |
| `make build && go run ./experiments/clients -dir DIR` | the client and the gateway on a lab, for [the journal](figures-0.2.md#clients-and-tools) |
| `go test ./internal/simdb/gateway -run '^$' -bench .` | the client and the gateway, from one small write to long pipelines and 1 MiB values |
| `go test ./internal/simdb ./internal/simdb/table -run '^$' -bench .` | a restart, a whole copy and a log's replay, on a simulated disk; a start with 20 million keys, from real files |
| `make build && go run ./experiments/large -dir DIR` | memory, snapshots and repairs of one shard with 1 GiB in 20 million keys, on a lab |
| `make build && taskset -c 0-7 go run ./experiments/writecost` | all the CPU for each write, with the kernel's, on a lab; it needs root |

Build with `CGO_ENABLED=0`, as `make build` does. With cgo a replica can't quieten the Go runtime's monitor thread, and spends
more CPU on each write.
