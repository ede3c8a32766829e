# A term change on a disk that the load has filled

With 1,500 replicas on one disk, a killed primary cost 450 ms or more of writes, and 43 ms on tmpfs. All figures are from 32-core
virtual machines with one virtio disk (ext4, no journal), at `--size one-machine`, in milliseconds. One machine's disk took about
70,000 requests a second, and there the old code met every goal. The others' took 28,000 to 41,000, and unless noted the figures are theirs.

## What the disk was asked for

A sync is three requests, one after another: the data, the inode and a flush. By `/sys/block/vda/stat`, 5,500 writes a second made
36,000 requests, so 2.2 syncs for each write. Killing 54 primaries a second raised that to 47,700, so about 70 syncs for each. We
reckon that half of those went to followers that were kept up to date for 2 s, though no write needed them.

Once the disk was full, about 60 requests were in it at any time, and a sync took 15 ms or more. The processor that takes its interrupts
had 3% idle, and spent most of its time with them off, under a lock. An outage is about a dozen syncs in a row: a write to the store took as long as three,
twice over, and the fence, the copy, the announcement, the first entry and the client's write take one or two each.

Two things made it worse:

- A write that had waited 25 ms woke the spare followers. So a full disk was given a third sync for each write.
- A replica has one processor, which a system call keeps for up to 20 ms ([syncs.md](syncs.md)). The two token files, which
  the code stores at once, were therefore synced in turn.

## Options

A short drill made 127 switchovers and then killed 417 primaries. Each cell is one run's median and maximum. Each row includes
the first change, and the two series ran on different machines.

| First series, 5,500 writes/s | Killed | Switchover | Fence, median |
| --- | --- | --- | --- |
| before | 562, 1,218 | 277, 480 | 41 |
| a slow sync hands the processor on | 327, 850 | 116, 288 | 22 |
| a primary rests for 4 times what its syncs take beyond 2 ms | 277, 698 | 42, 188 | 21 |
| for 12 times | 186, 402 | 67, 258 | 16 |

A rest moves the load's wait out of the disk's queue, where a term change pays for it a dozen times, to where it pays once. Alone it
was not enough: most syncs come from shards with under 20 writes a second, which a rest hardly batches. So the second series also
drops the syncs that no write needs, while the primary's own are slow: it hedges later, ends a follower's eager time after 300 ms,
and feeds spares every 2 s.

| Second series | Killed, 5,500/s | | Killed, 11,000/s | Switchover, 5,500/s | | Switchover, 11,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 378, 748 | 239, 528 | 714, 1,484 | 204, 316 | 24, 38 | 526, 1,013 |
| **rests of 12 times: kept** | 51, 229 | 36, 121 | 174, 461 | 28, 47 | 21, 39 | 92, 216 |
| 30 times | 41, 173 | 42, 167 | 117, 369 | 30, 122 | 24, 64 | 87, 263 |
| 12 times, and the log written with `O_DIRECT` | 43, 87 | 39, 80 | 94, 231 | 31, 86 | 22, 38 | 54, 142 |

Twelve won over thirty because a rest counts toward a switchover's pause. The median write got quicker too, from 50 and 8 ms to 5 and 4.
The price is paid on a disk that is slow even when idle: if every sync takes 8 ms, a client that writes without a break waits 80 for each.
Batches of 32 KiB or more never wait.

`go run ./experiments/queue -writers 200 -for 1200ms` tries the ways of syncing by themselves. Three runs:

| Everyone writes with | Syncs a second | One more writer's median wait | with real-time I/O priority |
| --- | --- | --- | --- |
| `fdatasync` | 12,300, 17,900, 16,300 | 16, 11, 12 | 13, 12, 12 |
| `O_DIRECT` and `O_DSYNC` | 24,200, 30,200, 31,400 | 8, 6, 7 | 7, 5, 5 |

- **I/O priority** did nothing for `fdatasync`, and needs a capability.
- **Direct writes** nearly double a full disk's syncs, probably since the kernel's write-back throttle lets them by. With 40 writers on the
  quick machine they gained nothing. They are the next step if more is needed, and were left out: the alignment differs between disks, tmpfs refuses
  them before Linux 6.6, and a replica's check of its files, each second, would have to read the disk. The trial above had that check off.
- **Not built:** opening the term while its record is saved, which saves one sync of the dozen and needs a new argument for rule 6; and
  fewer directory syncs at a start, which no outage waits for. We found no documented call that writes a file and leaves its inode clean.

## The outage that was not the disk's

On a disk with room to spare, 2 failovers in 1,081 took just over 200 ms, and one on tmpfs had taken 428. A log of slow dials showed connections made
after 400.5 and 401.1 ms: the first attempt had got no answer, as when a listener is closing, and the next came 400 ms later. That follower saw
nothing wrong, so neither did its agent, and the failover waited for the next in line. Two such followers would explain the 428. The second attempt now
comes after 20 ms.

## Before and after

The whole drills, three runs of each, alternating, at `9b350e3` and `05f115e`. Every promise held, with no needless failover.
"Stolen" is the share of processor time that the hypervisor kept.

| `failover` | Before | | | After | | |
| --- | --- | --- | --- | --- | --- | --- |
| Stolen | 0 | 0 | 10% | 0 | 11% | 16% |
| Killed: median | 386 | 508 | 1,658 | 38 | 343 | 539 |
| Killed: p99 (goal 300) | **779** | **1,097** | **3,978** | 108 | **679** | **1,477** |
| Frozen: longest (goal 2,500) | 2,144 | 2,110 | **2,641** | 1,991 | 2,103 | 2,190 |
| Disk stalled | 2,074 | 2,221 | **2,566** | 2,089 | 2,196 | 2,116 |
| Cut off | 2,325 | 2,298 | **2,728** | 2,107 | 2,419 | 2,405 |

| `switchover`, with none stolen | Before | After |
| --- | --- | --- |
| Pause: p99 (goal 50) | **69**, **90**, **160** | 41, 49, 45 |
| Any write: p99 | 102, 106, 146 | 29, 35, 50 |

With a tenth of the processors stolen the disk took only 26,000 to 28,000 requests a second, and the goal for a killed primary is still missed.

## The highest rate

Twelve seconds of load with `--rate`, after the change, one run for each column. The disk was full in all of them.

| Offered, thousands a second | 15 | 20 | 20 | 25 | 25 | 30 | 40 | 80 | 120 | 160 | 230 | 320 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Acknowledged | 15.0 | 20.0 | 18.3 | 25.0 | 24.1 | 30.0 | 26.5 | 45.5 | 54.0 | 44.5 | 49.6 | 55.2 |
| Median write, s | 0.13 | 0.15 | 0.14 | 0.15 | 0.18 | 0.15 | 2.7 | 3.3 | 4.0 | 5.5 | 5.4 | 5.2 |

Up to 30,000 no write failed, though two runs sent fewer than they were asked to. From 80,000 some were refused. None was lost.

## A disk that is slow, and not full

Rests went by the time of a sync alone. Where every sync takes 8 ms and nothing queues, they made the median write 128 to 133 ms, and spared nobody anything.

From inside one replica the two cases look alike. Three ways to tell them apart were weighed:

| Evidence | Fails when | Used |
| --- | --- | --- |
| the quickest sync of the last few seconds | a full disk's floor rises as rests shorten, which shortens them further, until there are none | no; this was reasoned, not run |
| the quickest sync of the whole run | the disk turns slow later | yes |
| the kernel's count of requests in the device | a slow disk takes many requests at once | yes |

Each of the last two covers the other's gap, so a rest needs both: syncs of over twice the quickest, and over 12 requests in the device. With 8 ms added to each sync, at 4,100 writes a second on 36 shards,
the median is now 18.5, 20.3 and 20.7 ms, and p99 39 to 46 against 179 to 190. A write still waits for the sync that is under way and then for its own, on two replicas.
Failovers on a disk that is full were not timed again. The kernel names no device for btrfs, ZFS or an overlay, so there a primary never rests.
