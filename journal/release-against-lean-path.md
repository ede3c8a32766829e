# The release against the lean path

Small fleets had suggested that the work on [the engine](write-cost-engine.md) and [the guards](lean-loop.md) made a write cheaper, and won back a new fleet's 70% rise in processor time.
These runs set the release, `8501e6a8`, against builds with that work and all the other fixes since.

**The fleet of 200 PostgreSQL shards got worse, and failed two of its three runs with needless failovers.** A steady write costs about 6% less. simdb's figures did not move.

## Method

Each comparison had an idle virtual machine of 32 AMD EPYC cores and 128 GiB, with Linux 6.18 and PostgreSQL 15.18. The builds took turns, three times each, the release first, with no warm-up.
No run is left out. Semicolons separate runs, and times are in ms unless a unit is given. Steal is the share of the processors' time that the hypervisor withheld, by `/proc/stat`.

## Repairs and failovers

```sh
make build
experiments/figures/measure --disk /dev/shm --memory /dev/shm postgres-fleet headline
```

That runs each drill with `--size one-machine`, on a tmpfs. All five promises held in all twelve runs, and no write was lost.

| `postgres-fleet` | `8501e6a8` | `9bb03efb` |
| --- | --- | --- |
| verdict | **failed**; passed; passed | **failed; failed**; passed |
| needless failovers | **7**; 0; 0 | **2; 4**; 0 |
| steal, % | 1.5; 0.2; 0.1 | 0.1; 0.1; 0.1 |
| wrong setting: median | 40; 26; 25 | 37; 36; 34 |
| p99 of 1,050 | 184; 74; 57 | 171; 118; 118 |
| slowest | 559; 1,913; 100 | 288; 1,100; 633 |
| standby killed: median | 294; 211; 204 | 329; 354; 312 |
| slowest of 35 | 405; 280; 265 | 476; 486; 422 |
| primary killed: median outage | 389; 305; 283 | 355; 355; 357 |
| slowest of 40 | 532; 410; 369 | 440; 503; 485 |
| the killed primary is healthy: median | 475; 343; 324 | 478; 490; 470 |
| a cell cut off: slowest outage | 4,953; 3,640; 3,430 | 3,932; 4,199; 4,347 |
| a cell loses power: slowest outage | 10,864; 5,039; 4,909 | 5,538; 6,106; 6,096 |
| its slowest replica is back | 15,064; 6,197; 5,161 | 9,015; 8,477; 8,198 |
| replicas' cores, 4 to 10 s into the load | 13.2; 14.7; 14.4 | 15.1; 14.8; 15.9 |
| their MB | 29,274; 27,627; 26,704 | 28,916; 28,510; 29,223 |
| writes a second, of 4,000 | 3,976; 3,971; 3,976 | 3,965; 3,959; 3,957 |
| a write's median | 7.3; 3.3; 3.4 | 5.4; 5.0; 5.2 |
| failed writes | 2,782; 3,321; 2,719 | 4,069; 4,745; 4,996 |

The release's first run was the machine's first, and lost the most time to the hypervisor. Beside its other two, the newer build's wrong setting has about twice the p99, a killed standby takes half as long again, and a killed primary a fifth longer.
The replicas' cores did not fall, so **the 70% was not won back at this size**. The drill makes no planned move.

The needless failovers came just after the power cut at 90 s. Five of the newer build's six were printed. All five came at 91.4 s, for the reason `primary-database-down`, and moved primaries of cells that had power.
The three of the release's that were printed came at 92.8 s, for `primary-not-leading`, and kept the same primary. Neither kind was traced.

One suspect for the slower fleet is the survey that [confining a server](confined-servers.md) needs. `42451034` made it rarer after these runs, and **no later build's fleet is timed here**.

| `headline` | `8501e6a8` | `9bb03efb` |
| --- | --- | --- |
| verdict | all passed, with no needless failover | the same |
| steal, % | 0.1; 0.0; 0.1 | 0.1; 0.1; 0.1 |
| wrong setting: median | 3.0; 2.9; 2.9 | 2.7; 2.8; 2.9 |
| p99 of 1,041 | 5.6; 6.0; 5.7 | 5.4; 5.2; 5.7 |
| primary killed: median outage | 20.1; 17.5; 17.7 | 19.5; 18.4; 19.7 |
| slowest of 521 | 44; 42; 35 | 66; 41; 50 |

[Earlier figures](cost-of-fixes-0.4.md) for `headline` had simdb's data on a disk, so these lower ones show no gain.

## A second try at the fleet gave no figures

`6335c77f`, which surveys less often, took turns with the release on `postgres-fleet` alone, on another such machine. Each run was allowed 210 s, and **none of the six reached a verdict**.

| Run | `8501e6a8` | `6335c77f` |
| --- | --- | --- |
| first | ended at the limit | failed after 181 s with `context deadline exceeded`, while connecting the clients; 39% steal |
| second | ended at the limit | ended at the limit |
| third | failed after 184 s, with an error that showed a replica still starting; 14% steal | ended at the limit |
| seconds that the processors waited for the hypervisor, in all | 1,779; 291; 746 | 1,953; 747; 98 |

The machine was short of processors, and the limit may be too short even for a quiet one. The first run's directory could not be wholly removed, so runs that were ended may also have burdened later ones.
These runs don't show whether the fix helped.

## The cost of a write

```sh
sudo BIN=$PWD/bin TMPDIR=/var/tmp cases/slow/write-costs-more-than-plain-postgres
```

The case offers 31 shards 1,875 writes a second, on eight cores and ext4. Each run measures plain synchronous replication, then the same behind PgBouncer 1.18, then cellmend through a gateway.
Both builds ran one copy of the case, without its HAProxy trial and its tracing of system calls, to save time. That copy summed the kernel's threads as a whole, where today's case counts each one.

A figure is from the middle one, by CPU, of three windows of 5 s. No write failed.

| For a write | Runs of `8501e6a8` | Runs of `5ad5c105` |
| --- | --- | --- |
| steal in cellmend's windows, % | 0; 0; 0 | 0; 0; **12 to 13** |
| **CPU, µs: cellmend** | 2,183; 2,234; 2,435 | 2,026; 2,093; 2,606 |
| plain | 1,385; 1,473; 1,439 | 1,323; 1,472; 1,529 |
| PgBouncer | 1,498; 1,477; 1,564 | 1,802; 1,835; 1,714 |
| cellmend over plain | 1.58; 1.52; 1.69 | 1.53; 1.42; 1.70 |
| cellmend over PgBouncer | 1.46; 1.51; 1.56 | 1.12; 1.14; 1.52 |
| the primary's guard, µs | 680; 708; 776 | 658; 689; 820 |
| the followers' guards, µs | 698; 759; 798 | 613; 632; 794 |
| the kernel's threads, µs, which the totals leave out | 76; 73; 81 | 110; 112; 127 |
| context switches | 38.1; 35.8; 38.2 | 28.4; 28.1; 26.4 |
| **median wait: cellmend** | 2.1; 2.1; 2.5 | 2.1; 2.3; 9.0 |
| plain | 1.7; 1.9; 1.8 | 1.7; 1.9; 1.9 |
| PgBouncer | 1.9; 1.9; 2.1 | 2.5; 2.5; 2.3 |
| p99: cellmend | 13; 15; 40 | 10; 10; 62 |
| plain | 2.9; 3.0; 3.0 | 2.7; 3.0; 3.1 |
| PgBouncer | 3.0; 3.6; 3.7 | 6.6; 4.9; 4.0 |

The median run fell from 2,234 to 2,093 µs, and the kernel's threads took back a quarter of that gain. Switches fell by a quarter. The first goal of 1,800 µs is not met, and the median wait is still above plain's.

The case allows 1.2 times PgBouncer's CPU, so it passed in two runs of the newer build. **Those passes should not be credited to cellmend.** PgBouncer's trial cost a fifth more in them than in the release's runs, for no known reason, though it uses nothing of either build.
Against PgBouncer's cost in the release's runs, they come to 1.35 and 1.40.
