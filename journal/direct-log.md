# Direct, asynchronous log writes

## The problem

A write to simdb's log was a `pwrite` and an `fdatasync`. Each blocked a thread and woke the Go runtime's monitor, and the witness's `pwrite` woke it again.
A profile put a quarter of a write's CPU in the log, and a write made ten context switches. In a lab, each append was also preceded by a `pread`, for the record that undoes it at a power loss.

## The meter

`experiments/writecost` adds to the processes' CPU clocks what no process is charged for: kernel threads and idle cores' interrupts on the fleet's cores, and the disk's
interrupts and workers on any core, by sampling kernel stacks. The clients have a core of their own, and are shown apart. Without that, a change that moves a sync's work to a kernel worker looks better than it is.

## Three ways to submit

One process, a 4 KiB overwrite with `O_DIRECT` and `O_DSYNC` each millisecond, two runs on a busy machine. The CPU is the process's own, less that of the pacing.

| | CPU µs | Times that it sleeps | From `SIGKILL` until its sockets close |
| --- | --- | --- | --- |
| a blocking `pwrite` | 164, 195 | 2.6 | 0.5 ms |
| Linux AIO | 120, 127 | 1 | **55 to 90 ms** |
| io_uring | 103, 112 | 1 | 0.5 ms |

We had meant to use AIO, which is older and which containers allow. But a process that has an AIO context waits for RCU grace periods as it exits, before its files are closed. Followers learn of a killed
primary from those sockets, so AIO would have doubled a failover. No measurement of a write would have shown it. We had also expected io_uring to cost more, by handing the write to a worker. On ext4 it does so only if the write
lengthens the file or meets cached pages.

A blocking direct write was not kept as a middle way. Where io_uring is missing or forbidden, the log falls back to the old calls, which the simulation and long frames need anyway.

## What each change gains

112 shards on 7 cores of a quiet machine, skewed load, before ticks. Microseconds of all CPU for each write: three runs, in turn. Each row includes those above it.

| | 12,400 writes a second | Switches | 1,344 a second | Switches |
| --- | --- | --- | --- | --- |
| before | 577, 577, 593 | 10.2 | 1,995, 2,115, 2,115 | 19.6 |
| the lab reads nothing before an append | 518, 561, 568 | 10.3 | 1,656, 1,913, 2,153 | 19.6 |
| the witness by a raw call | 528, 538, 587 | 10.3 | 1,853, 1,913, 2,040 | 19.6 |
| direct appends | 439, 460, 494 | 4.9 | 1,591, 1,591, 1,608 | 12.0 |

The first two are within the noise by themselves. The raw witness can gain nothing while the log still wakes the monitor. The disk's requests did not fall, since a machine with
CPU to spare makes smaller batches. An idle replica costs what it did: about 2.2 ms a second before and after, in one run on a busy machine.

The witness was later mapped, since its `pwrite` was 3% of a profile. That was not timed by itself.

## What direct writes break, and the cures

- **A write can outlive its process.** A killed process's last write may still be in the device when its successor opens the log, and could land on top of newer frames. The direct descriptor therefore holds
  a `flock`, which the request keeps alive, and a start waits for it before it reads. This was found by reasoning, and the test only imitates it.
- **The log is not in the page cache.** The check of the files each second read the last frame, which would now be a request to the disk for each replica. It compares `statx` stamps instead, and reads once after the appends stop.
- **A plain write after direct ones** would merge with whatever the cache had of the last block. It writes that block from its start.
- **The submitting thread posts the result.** If it goes on to block in another disk call, the append is answered late. Such calls are short, apart from deleting a large file.
- **A submission can block**, on a frozen file system or a full journal. The whole process then stands still, and is taken for hung instead of stalled. A primary is replaced after the same second either way.

## Is it durable?

A hypervisor's power cut keeps direct writes whether or not they were flushed, so there are two tests.

- `TestAnAppendSurvivesTheLossOfTheDisksCache` stacks two loop devices, so that the lower one's page cache is a volatile disk cache. On ext4 with and without a journal every append survives. With `O_DSYNC` taken out, 150 of 6,150 bytes do.
- `experiments/powercut`, on three machines with 24 shards: six cuts under load, four of them to all three machines at once. All 829,259 acknowledged writes were there. After each cut every disk was also checked by itself against its witness, 336 times in all.
