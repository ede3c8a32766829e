# Figures against the release `1cc90d75`

A model made these runs on virtual machines with 32 AMD EPYC cores that ran nothing else, with PostgreSQL 15. Times are in ms.
**The fleet's figures and a write's cost have barely changed. A heavy shard's outage still grows with its data, and three large loads lost their connections for an unknown reason.**

## The fleet

`experiments/figures/measure --disk /dev/shm --memory /dev/shm postgres-fleet` ran five times on one machine, in the order of the columns. There was no time for the release's third run.
Each passed, with no needless failover. A pair is the median and the slowest.

| Figure | `2c29f74e` | `1cc90d75` | `2c29f74e` | `1cc90d75` | `2c29f74e` |
| --- | --- | --- | --- | --- | --- |
| steal | 1.6% | 0.9% | 0.1% | 0.1% | 0.1% |
| writes a second | 3,980 | 3,976 | 3,988 | 3,983 | 3,988 |
| a wrong setting | 30; 283 | 24; 1,010 | 22; 1,154 | 21; 139 | 21; 123 |
| its p99 | 114 | 69 | 55 | 49 | 64 |
| a killed standby | 269; 335 | 207; 253 | 203; 230 | 196; 300 | 189; 239 |
| a killed primary's outage | 260; 401 | 246; 321 | 194; 264 | 213; 313 | 191; 255 |
| its repair | 439; 613 | 306; 366 | 296; 377 | 267; 348 | 288; 362 |
| a cell cut off | 3,428; 4,981 | 2,518; 3,419 | 2,530; 3,309 | 2,206; 3,032 | 2,419; 3,294 |
| a cell loses power | 3,296; 4,459 | 3,589; 4,527 | 2,878; 3,673 | 3,040; 3,650 | 3,263; 4,255 |
| its replicas are back | 8,567; 10,268 | 4,299; 5,705 | 4,059; 4,726 | 3,741; 4,527 | 4,413; 5,188 |
| the replicas' cores | 10.9 | 10.2 | 9.1 | 9.45 | 9.13 |
| the hosts' cores | 0.175 | 0.07 | 0.165 | 0.073 | 0.14 |

In the three quiet runs, a killed primary's outage is a tenth shorter with the newer build, which is too few runs to be sure. Its hosts take twice the processor time.

## A write's cost

`experiments/writetrials/compare` offered 31 shards 1,875 writes a second, on ext4 and eight cores for each side, with 0.3% of steal.
Our own limit of 190 s ended it before its summary. Only each side's last window was kept, and not that of the servers without PgBouncer. No write failed in those windows.

| Side | CPU, µs | Switches | Median wait | p99 |
| --- | --- | --- | --- | --- |
| plain replication behind PgBouncer | 1,491 | 28.0 | 2.08 | 4.2 |
| `1cc90d75` | 1,642 | 28.6 | 2.09 | 5.9 |
| `96a02a22` | 1,636 | 27.9 | 2.05 | 7.5 |
| that with gated commits and `CELLMEND_GUARDS_PER_NODE=16` | 1,382 | 20.6 | 1.93 | 13.0 |

## A heavy shard

One shard on ext4 grew by one `INSERT` for each size. It then took 100 spread updates a second for about 5 s, with checkpoints forced on every member, and its primary was killed once.
`shared_buffers` was 1 GB. This gives a standby no time to [rule a stranger out](postgres-promotion.md#ruling-a-stranger-out-beforehand). Steal was 0.0% in each run, and the last had a machine of its own.

| Build | 64 MB | 1 GB | 3 GB | 10 GB |
| --- | --- | --- | --- | --- |
| `96a02a22` | 250 | 350 | 830 | **the load lost its connection** |
| `1cc90d75` | 300 | 230 | 350 | 1,730 |
| `96a02a22` | 270 | 960 | 750 | **the load lost its connection** |
| `2c29f74e` | 310 | 990 | 980 | 3,070 |

The two runs that ended lost no acknowledged write, and the others were not checked. **From 1 GB on, the newer builds were slower than the release's one run.** Of the 3,070 ms, 3 s went on the announcement, in which the promotion runs.

`cases/slow/postgres-promotion --timed` lets a standby settle. At `96a02a22`, with 0.0% of steal, `--mb 64 --rest 5` gave 299; 208; 178. With `--mb 10240` **the load lost its connection** too, so a settled standby of 10 GB is still not measured.

Those three failures were on one machine, with 59 GB free, and their logs were not kept. The release's load passed there once.
We then tried twice with logs, on other machines. At `ca215006`, the load had reached 6 GB with no fault when our limit of 100 s ended it, with the hypervisor taking up to 31%. The other try is the table's last row.
A failover from a stalled disk would explain it, but that is a guess, and a regression is not ruled out. [A likely cause](bugs/bulk-load-loses-its-session.md) was found later.

## A standby of 10 GB that has had time to settle

`cases/slow/postgres-promotion --mb 10240 --timed --kills 3 --rest 35` ran once at `aa52673e`, on a quiet machine of 32 cores and its disk. Its load of 10 GB passed, and none of 74,057 writes was lost.
The outages were 1,161, 2,845 and 333 ms, of which reading files took up to 2,693. So even with 35 s of rest and no forced checkpoint, two of three promotions read the table again. Why is not traced.
