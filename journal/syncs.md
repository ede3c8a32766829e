# What a write costs, and whether to share syncs

All from `experiments/syncs`: a real lab, 3.33 replicas for each shard, open-loop 100-byte writes spread evenly. The machine was
a 32-core VM with one virtio disk (ext4, no journal). Other jobs kept its load average mostly between 100 and 300, so counts are
reliable, CPU times less so, and latencies least. Variants of the runtime were run at the same time, to share the noise.

## The cost was waking threads

The first run spent 3.2 ms of CPU on each write, and 1.8 ms even with no sync. A third of the samples were in the Go runtime's
monitor, which wakes every 20 µs for as long as any thread is in a system call. At 110 writes a second for each shard:

| Variant | Context switches for each write | CPU µs |
| --- | --- | --- |
| two processors | 73 | 2,586 |
| one processor | 52 | 2,116 |
| two, with 2 ms of timer slack | 39 | 1,864 |
| one, with 2 ms of slack | 29 | 1,660 |
| two, with raw `pwrite` and `fdatasync`, which the runtime does not see | 46 | 1,999 |
| one, with raw `pwrite`, and the sync by Linux AIO | 27 | 1,324 |

Raw calls gained less than expected, and a stalled disk would freeze the process, so that it could not report the stall. AIO
looks best, but the sync's own waits move to a kernel worker that these figures leave out, and by count that is about two thirds
of its lead. It also needs the raw write. Neither was kept.

In a later run 10 ms of slack beat 2 ms by 10% of the CPU at 11 writes a second, and by 19% at 110. Going to 20 or 50 ms added
little, and lengthens the wait for a processor that is stuck in a slow sync. So `sched.TuneProcess` sets one processor and 10 ms,
and a thread gives its slack back before a short timer.

What remained was the number of messages. Letting a lone commit index ride with the heartbeat saved 17% at 11 writes a second,
and feeding followers outside the quorum in batches saved 14% at 110 and 27% at 1,000. The guard now does both.

## One sync for each replica, or one for the machine

The shared side is a daemon with a write-ahead journal. Replicas write their logs unsynced and send it the same bytes. It syncs
once for each batch, checkpoints the logs before it reuses a file, and replays after a power loss. `syncfs` was not built, since
it waits for every other program's dirty pages. A range is over three runs at 50 replicas, and two at 500.

| Replicas | Writes/s offered | Mode | Syncs for each write | p50 ms | p99 ms | CPU µs |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 1,650 | own | 2.0 | 2.0–2.2 | 10–18 | 927–964 |
| | | shared | 0.51–0.64 | 3.0–4.3 | 16–25 | 1,077–1,206 |
| | | no sync at all | 0 | 1.0 | 6 | 586 |
| 50 | 20,000 | own | 0.37–0.67 | 3.7–9.7 | 20–91 | 139–185 |
| | | shared | 0.05–0.06 | 6.7–9.1 | 25–31 | 145–162 |
| 500 | 1,700 | own | 2.2–2.3 | 3.7–17 | 39–98 | 1,381–1,892 |
| | | shared | 0.42–0.54 | 5.0–7.2 | 29–32 | 1,413–1,512 |
| 500 | 10,000 | own | 0.84–0.96 | 47–59 | 144–160 | 735–751 |
| | | shared | 0.06 | 25–32 | 96–104 | 595–649 |
| 1,500 | 5,000 | own | 1.09 | 247 | 963 | 1,222 |
| | | shared | 0.04 | 99 | 287 | 1,170 |

No write failed in either. When the disk slows down, each replica's own group commit grows to match, so sharing buys latency
rather than throughput.

The result is split. Fifty replicas at 1,650 writes a second are one 8-core machine's share of the full fleet, and there sharing
loses: the hop to the daemon costs more wake-ups than the syncs that it saves. With hundreds of replicas on a disk that is out of
operations, it wins.

**Each replica keeps its own sync.** Sharing wins only where one disk stands in for many machines, and only with one journal for
that whole disk, not one for each host. It would also put a process on every replica's write path, when a frozen or dead host must
leave them acknowledging. And a replica's data would be in two places, so restoring or emptying one data directory would no longer
mean what rule 3 takes it to mean. The daemon in the experiment has no answer to either.

## The second page

With 1,500 replicas on a quiet machine the disk took about four pages for each write, where 2.25 syncs explained only 2.25. The
profile had the reason: `sync_inode_metadata` under `fdatasync`. With no journal, ext4 writes the inode on each sync, for the
modification time. So preallocation had been buying nothing there, as a run without it showed (p50 1.9 ms and 967 µs, against
2.0 ms and 927 to 964).

We tried giving an overwrite of synced blocks `sync_file_range`, then an `fdatasync` of a clean directory for the cache flush. That is
unsafe on a copy-on-write file system and needless with a journal, so it was used only where sysfs said ext4 with none, and only
for bytes that the same handle has written and fully synced.

| One 5-byte overwrite, 200 times | Waits on the device | Mean |
| --- | --- | --- |
| `fdatasync` | 3 | 1.95 ms |
| range write and flush | 2 | 1.16 ms |
| range write alone, which is not durable | 1 | 0.62 ms |

A block trace of a running lab then showed 1,726 flushes, about 1,740 data writes and 20 inode writes. No power was really cut,
so that trace and ext4's own behaviour were the only evidence for durability.

**It was taken out again** (the code is in commit 51ca7fd). `sync_file_range` promises no durability, the machines on which we can
cut power all have a journal and so never take that path, and it served only the file system that we happen to measure on. An
acknowledged write should rest on `fdatasync`.

## Where it ended

One run of 50 replicas with all of the above, at a load average of about 80.

| Writes/s for each shard | Syncs for each write | Context switches | CPU µs | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| 11 | 2.45 | 22 | 1,629 | 1.5 | 5.9 |
| 110 | 1.91 | 12 | 771 | 1.4 | 6.7 |
| 6,600 | 0.15 | 0.6 | 47 | 4.5 | 20 |

A slow sync no longer keeps the processor, and a full disk is given fewer: see [disk-queue.md](disk-queue.md).

An idle replica took 0.13% of a core, and 3.2 MB of private memory at most.
