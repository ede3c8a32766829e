# Figures with gated commits and pools

These runs set `3b89355d` against the release, `8501e6a8`, on idle virtual machines of 32 AMD EPYC cores, with PostgreSQL 15.
**By default a write takes 14 to 27% less CPU than the release's median run, and a killed primary's outage is a sixth shorter.** The goals for both are still missed, and a pool makes most repairs slower.

`3b89355d` did not sync a failover's record, which `00aaa082` has since undone. That should matter little on a tmpfs, and not at all to a steady write.
No run is left out. Semicolons separate runs, and times are in ms unless a unit is given.

## The cost of a write

The fleets, the load and the meter are those of `cases/slow/write-costs-more-than-plain-postgres`: 31 shards at 1,875 writes a second, on eight cores and the disk. HAProxy and the tracing were left out.
To save time, several fleets were set up and warmed for 5 s at once, each on its own eight cores. They were then measured one at a time, while the others idled.
Runs of plain, PgBouncer and the release took turns with runs of the three newer fleets. Time ran out before the third of those, so **they have only two runs**.

The newer fleets also shared their machine with the case of 10,000 clients below, and the older ones did not. A figure is from the middle one, by CPU, of three windows of 5 s.
Steal was 0% in those windows, and no write failed in them. CPU leaves out clients, agents, stores and the kernel's threads.

| For a write | CPU, µs | Its range over the windows | Kernel threads, µs | Median wait | p99 |
| --- | --- | --- | --- | --- | --- |
| plain | 1,360; 1,422; 1,417 | not kept | 82; 85; 87 | 1.76; 1.83; 1.81 | 2.8; 3.0; 2.9 |
| PgBouncer | 1,554; 1,605; 1,476 | 1,408 to 1,703 | 90; 90; 86 | 2.12; 2.18; 2.04 | 3.6; 3.5; 3.2 |
| the release | 2,093; 2,147; 2,112 | 1,880 to 2,682 | 73; 75; 73 | 2.02; 2.09; 1.99 | 11; 12; 17 |
| the defaults | 1,538; 1,813 | 1,531 to 1,843 | 109; 107 | 1.88; 2.21 | 5.1; 42 |
| `gated` | 1,635; 1,430 | 1,407 to 1,742 | 135; 136 | 2.00; 1.84 | 8.1; 5.7 |
| `gated`, with `CELLMEND_GUARDS_PER_NODE=32` | 1,495; 1,365 | 1,223 to 1,599 | 144; 136 | 1.85; 1.93 | 15; 7.3 |

Plain's last two totals were cut from the output, and are the sums of their parts. One window of the last row had a p99 of 182.
The defaults and `gated` overlap, so these runs don't show which is cheaper. The best row costs about what plain does, where the goal is half of PgBouncer's cost. Its guards take 1,028 and 917 µs.

## A failover under 10,000 pooled clients

`cases/slow/many-connections --pool 16 --clients 10000 --sides shard` ran on eight cores and a tmpfs, at 1,000 writes a second. No acknowledged write was lost, and each run had one term change.

| Figure | Goal | `3b89355d` |
| --- | --- | --- |
| the probe's outage | | 750; 400 |
| the writes that the fault delayed have all ended | 300 | **880; 510** |
| writes that took over 1 s, in the 40 s after the kill | | **131**; 0 |
| connections that ended | | 0; 5 |
| the probe's p99 before the kill | | 187; 49 |
| the gateway's kB for each client | 20 | 9; 9 |

The last of the 131 slow writes ended 29.3 s after the kill, which fails the case. Other fleets were being set up on that machine, but the cause was not traced.

## 200 PostgreSQL shards

```sh
make build
experiments/figures/measure --disk /dev/shm --memory /dev/shm postgres-fleet
```

Each group of rows had a machine to itself, on which its two builds took turns. The pool is `cellmend.pool_size: 16` in the drill's settings.

| Build | Needless failovers | Wrong setting: median, p99 | Standby killed: median | Primary killed: median | Cut: slowest outage | Power: slowest outage | Slowest replica back | Replicas' cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A: `8501e6a8` | 0 | 25.5, 63 | 235 | 362 | 5,250 | 4,986 | 11,064 | 13.1 |
| | 0 | 26.3, 81 | 206 | 278 | 3,428 | 5,173 | 6,243 | 14.3 |
| | **1** | 24.7, 58 | 201 | 271 | 3,501 | 4,747 | 4,990 | 13.6 |
| A: `c7829000` | **3** | 24.9, 69 | 256 | 283 | 3,384 | 5,315 | 6,891 | 12.2 |
| | **1** | 25.9, 70 | 286 | 308 | 4,447 | 5,957 | 7,639 | 12.2 |
| | **2** | 28.7, 98 | 297 | 318 | 4,554 | 5,313 | 7,083 | 12.6 |
| B: `6a412dc2` | 0 | 48.1, 198 | 393 | 310 | 4,744 | 8,568 | 11,937 | 13.9 |
| | 0 | 25.1, 72 | 221 | 198 | 3,399 | 4,750 | 5,550 | 10.3 |
| | 0 | 22.4, 58 | 205 | 190 | 3,385 | 3,790 | 4,925 | 10.1 |
| B: `91cf111e`, with nodes of 32, the pool and gated commits | 0 | 244, 1,575 | 521 | 435 | 4,055 | 5,861 | 10,024 | 9.9 |
| | 0 | 403, 5,020 | 500 | 478 | 4,042 | 5,463 | 9,674 | 10.0 |
| | 0 | 264, 2,668 | 538 | 450 | 4,060 | 5,283 | 10,032 | 11.0 |
| C: `3b89355d` | 0 | 31.6, 107 | 350 | 321 | 6,710 | **19,408** | 13,089 | 11.7 |
| | 0 | 23.3, 70 | 205 | 231 | 3,460 | 3,921 | 4,743 | 10.0 |
| | 0 | 23.9, 60 | 212 | 225 | 2,993 | 3,859 | 5,534 | 10.2 |
| C: `3b89355d`, with the pool | 0 | 59.2, 176 | 343 | 268 | 2,172 | 3,116 | 5,558 | 16.6 |
| | 0 | 52.0, 150 | 307 | 270 | 2,484 | 3,508 | 5,791 | 16.3 |

- `c7829000` is `de423988` with the unsynced record. The needless failovers in A came from [the lab's power cut](bugs/power-cut-killed-strangers.md), which B and C have mended.
- `6a412dc2` lacked a reading of files at each promotion, which takes 0.1 s and was put back because it catches harm. In its first run the processors waited 234 s for the hypervisor.
- **All three runs of `91cf111e` failed**, since the lab's login to a standby timed out. The main cause, a slow catalog query in each new pooled backend, has been mended. That mix has not run here since.
- All five runs of C passed. The first had 0.8% steal, and its processors waited 55 s for the hypervisor, against under 5 s in the others. Its outage of 19 s was not traced. Time ran out before the pool's third run.
- With the defaults in C, the slowest repair of a wrong setting took 1,425; 100; 1,834. With the pool it took 252; 301.

The release ran on another machine than `3b89355d`, so small differences mean little. Between their median runs, a killed primary fell from 278 to 231, and the replicas' cores from 13.6 to 10.2. A wrong setting and a killed standby did not move.
The pool shortens the loss of a cell, but it more than doubles a wrong setting's repair, and takes 60% more cores just after the load begins.

## The stampede

`drills/stampede.yaml --size one-machine` ran on the disk, in the runs of A. Times are from the store's return, and the goal for the slowest is 2,000.

| Build | Median | Slowest | Needless failovers |
| --- | --- | --- | --- |
| `8501e6a8` | 4,813; 7,210; 8,147 | 18,460; 19,391; 22,120 | 0; 0; **57**, which failed that run |
| `c7829000` | 3,466; 3,652; 3,094 | 6,205; 4,921; 6,004 | none |

**That gain is not in the product.** Three tests of the simulation failed with [the unsynced record](term-change-syncs.md), so it is synced again.
