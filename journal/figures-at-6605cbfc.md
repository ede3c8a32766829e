# Figures at `6605cbfc`

A model made these runs on virtual machines with 32 AMD EPYC cores, with PostgreSQL 15. Times are in ms unless a unit is given. Steal is the share of the processors' time that the hypervisor withheld.
**On a quiet machine a heavy shard's outage no longer grows up to 3 GB, and at 10 GB it did in one of two runs. At 20% of steal the fleet did worse than with `8501e6a8`. A write's cost was not measured.**

## The fleet

`postgres-fleet` ran on one machine and a tmpfs, in the order of the columns. `afad6c42` is 38 commits before `6605cbfc`. Three times are the median, the p99 and the slowest, and two are the median and the slowest.

| Figure | `8501e6a8` | `afad6c42` | `8501e6a8` | `afad6c42` | `8501e6a8` | `afad6c42` |
| --- | --- | --- | --- | --- | --- | --- |
| steal | 1.7% | 46.3% | 21.9% | 20.1% | 5.9% | 5.2% |
| verdict | passed | **did not start** | passed | **failed** | passed | passed |
| needless failovers | 0 | | 0 | 0 | 0 | 0 |
| writes a second | 3,972 | | 3,637 | 3,694 | 3,958 | 3,987 |
| a write's wait | 5.7; 5,617; 10,270 | | 123; 9,211; 11,945 | 117; 8,940; 11,316 | 6.3; 5,904; 10,448 | 4.2; 5,188; 10,119 |
| a wrong setting | 36.8; 121; 563 | | 522; 2,577; 3,305 | 1,006; 4,185; 4,185 | 40.4; 152; 281 | 30.7; 90.4; 255 |
| how many of those | 1,050 | | 1,020 | 870 | 1,050 | 1,050 |
| a killed standby | 293; 430 | | 1,324; 2,866 | 3,628; 4,484 | 273; 343 | 241; 313 |
| a killed primary's outage | 430; 612 | | 752; 1,366 | 1,151; 2,274 | 402; 508 | 226; 319 |
| a cell cut off | 3,445; 4,726 | | 4,820; 6,421 | 3,124; 4,720 | 3,200; 4,548 | 2,683; 3,466 |
| a cell loses power | 4,496; 5,279 | | 5,420; 11,698 | 4,199; 4,927 | 5,370; 6,179 | 3,685; 4,705 |
| its replicas are back | 5,980; 8,589 | | 7,617; 10,993 | 7,235; 8,947 | 5,037; 7,562 | 5,009; 6,166 |
| the replicas' cores | 11.8 | | 15.9 | 23.7 | 14.1 | 10.8 |
| the hosts' cores | 0.076 | | 0.103 | 0.191 | 0.082 | 0.107 |

In the second run the replicas were ready after 172 s, and the clients then timed out as they connected. The fourth failed because the lab could not log in to standbys in time to make some of its faults.
In the first, a killed primary's repair took 501; 1,524.

At about 5% of steal the newer build was better in every time. At about 20% its repairs and a killed primary's outage were 1.5 to 2.7 times as long at the median, though lost cells cost less. That is one pair each, and the cause is not traced.

## One shard

All of these are of `6605cbfc`, on one machine. In each of three rounds, four cases ran at once on eight cores each. The first below had the disk, and the others a tmpfs.
The scripts for a growing table, a hot shard, reports and a shard of 2 GB came from an outside check, by a model. [The page of figures](../docs/performance.md) says what each does. No run that ended lost an acknowledged write.

| Case | Steal 17.2% | 0.0% | 0.2% |
| --- | --- | --- | --- |
| a killed primary's outage at 64 MB; 1 GB; 3 GB; 10 GB | 2,210; 970; 250; 1,080 | 250; 280; 230; 260 | 250; 280; 230; **550** |
| 10,000 pooled clients: the probe's outage; delayed writes have ended | 330; 370 | 330; 360 | 270; 510 |
| the gateway's KB for each of them | 10 | 9 | 9 |
| a hot shard's transactions a second; plain's | 1,210; 5,891 | 3,583; 6,080 | 3,773; 5,300 |
| its outage; plain's | 1,280; 490 | 300; 510 | 370; 480 |
| the outage with reports on the standbys; plain's | 290; out of time | 300; 100 | 260; 120 |
| a planned move's pause, of nine: least; median; most | out of time | 146; 192; 208 | 159; 197; 239 |
| its failed transactions | | 0 of 2,939 | 0 of 2,903 |

The third round failed the growing table's own limit, which is twice the first outage. In the first round the steal was not kept for each part, and plain's rates suggest that most of it came early.

Throughput is plain's rate, and then the port's and the gateway's shares of it.

| Load | Reads | Steal 17.2% | 0.0% | 0.2% |
| --- | --- | --- | --- | --- |
| short reads | confirmed | 5,249; 0.22; 0.20 | 38,900; 0.49; 0.37 | 37,685; 0.47; 0.38 |
| TPC-B | confirmed | 630; 0.86; 0.38 | 4,096; 0.46; 0.40 | 4,029; 0.47; 0.36 |
| short reads, 2 ms | confirmed | 13,762; 0.41; 0.38 | 42,171; 0.14; 0.12 | 39,543; 0.14; 0.13 |
| TPC-B, 2 ms | confirmed | 2,856; 0.28; 0.27 | 2,641; 0.29; 0.29 | 2,439; 0.30; 0.28 |
| short reads | lease | **no result in 126 s** | 45,259; 0.71; 0.49 | 36,686; 0.74; 0.47 |
| TPC-B | lease | | 5,140; 0.48; 0.41 | 4,156; 0.52; 0.49 |
| short reads, 2 ms | lease | | 46,990; 0.70; 0.46 | 42,426; 0.73; 0.48 |
| TPC-B, 2 ms | lease | | 2,875; 0.63; 0.56 | 2,882; 0.65; 0.62 |

The case on a lease takes about a minute on a quiet machine. Why it had not ended in the first round is not known, since its log was not kept.

A fourth round had 0.0% of steal, and three cases at once.

| Case | cellmend | Plain |
| --- | --- | --- |
| 2 GB on the disk: a killed standby shows a new write, s | 4.4 | 3.5 |
| a killed primary's outage | 440 | 90 |
| that old primary shows a new write, s | 2.5 | 13.9 |
| 2,000 clients with no pool: the probe's outage; delayed writes have ended | 1,990; 7,050 | 1,090; 3,830 |
| an idle replica, twice: thousandths of a core | 4.7; 4.9 | 0.7; 0.8 |
| its MB | 39.0; 38.7 | 16.8; 16.9 |

A planned move and an idle replica were at 164 ms and 4.2 thousandths in [0.4's best runs](#earlier-figures). Those were on another machine, and no older build ran here, so a regression is neither shown nor ruled out.

## simdb

`headline` ran three times on that machine's disk, last of all, with 5.1% of steal over the three. Each passed at 5,500 writes a second, with no needless failover. The times are the median, the p99 and the slowest.

| Figure | First | Second | Third |
| --- | --- | --- | --- |
| a write's wait | 5.9; 879; 1,720 | 4.4; 132; 387 | 3.4; 115; 293 |
| a wrong setting, of 1,041 | 7.6; 31.5; 55.6 | 7.1; 20.7; 37.5 | 4.9; 9.9; 23 |
| a killed primary's outage, of 521 | 437; 1,358; 1,358 | 106; 341; 341 | 79; 213; 213 |

**These outages are longer than [earlier ones on a disk](cost-of-fixes-0.4.md)**, whose medians were 54 to 57. The steal, or the disk after three loads of 10 GB, may explain that, but it is not traced. [On a tmpfs](release-against-lean-path.md), `9bb03efb` had medians of 18 to 20.

## A write's cost

`experiments/writetrials/compare` was tried twice with plain servers, the defaults, and gated commits in nodes. Our limits ended both before the summary: after 214 s with 25.3% of steal, and after 190 s with none.
Only the logs' last lines were kept, and they had no figure. So it is not known how far either got, or whether it hung. [The figures of `96a02a22`](figures-against-1cc90d75.md#a-writes-cost) are still the latest.

## Earlier figures

The page of figures had these until now. A † marks a run with 10 to 31% of steal.

The drill `cost` ran once at `baf73e49`. Hosts and agents cost more than in 0.3, probably because they measure and judge machines.

| Cores; MB, for the whole fleet | 0.3 | `baf73e49` |
| --- | --- | --- |
| replicas, under load | 5.35; 6,648 | 5.66; 7,151 |
| replicas, idle | 1.38; 7,028 | 1.32; 7,305 |
| agents, under load | 0.38; 496 | 0.51; 546 |
| hosts, under load | 0.03; 445 | 0.23; 502 |

### Throughput

The cases `confirmed` and `lease` run `pgbench` with 16 clients and no TLS on eight cores, for 3 s each way. Each figure is a share of plain synchronous replication's rate.
The first run is of `86d90061`, where plain made 41,000 reads or 4,400 transactions a second. The runs of 0.3 are from an earlier sitting.

| Load | Between cells | 0.3's port | Goal | Port | Gateway | Goal with `reads: lease` | Port | Gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| short reads | | 0.37; 0.36; 0.40 | 0.5 | **0.44; 0.25†** | 0.35; 0.31† | 0.8 | **0.76; 0.41†** | 0.48; 0.53† |
| TPC-B | | 0.36; 0.35; 0.34 | 0.55 | **0.51; 0.28†** | 0.40; 0.12† | 0.7 | **0.53; 0.30†** | 0.45; 0.14† |
| short reads | 2 ms | 0.06; 0.07; 0.06 | | 0.14; 0.15† | 0.13; 0.14† | 0.9 | **0.71; 0.56†** | 0.48; 0.47† |
| TPC-B | 2 ms | 0.15; 0.15; 0.15 | 0.5 | 0.55; **0.42**† | 0.46; 0.24† | 0.7 | **0.67; 0.50†** | 0.58; 0.32† |

### Upkeep

The first run of each case is of `86d90061`. The figures of 0.3 are from earlier sittings.

| Case | Figure | Goal | 0.3 | 0.4 |
| --- | --- | --- | --- | --- |
| `idle` | a replica with its server: thousandths of a core | 4 | 61; 55; 60 | **4.2** |
| | its MB, of which a plain server takes 17 | 32 | 95; 95; 99 | **39** |
| `switchover` | the median pause | 100 | 198 | **164; 481†; 303†** |
| | failed transactions | none | all under way | none of 7,986 |
| `copy` | a copy of 2 GB: MB a second | `pg_basebackup`'s, about 1,100 | 150, for 5 GB | **623** |
| | the share copied when 5% of pages have changed | 0.2 | 1 | 0.06 |
| | a commit's p99 during a copy, against the usual | 2 | | **2.7** |
| | a rewind's time, against plain's | 1.2 | about 2 | 0.83 |

At `d0790cb5`, TPC-B at the port kept 0.40 of plain's rate, or 0.26 at 2 ms.
