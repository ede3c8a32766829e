# The guards' share of a write

## The problem

A PostgreSQL write took about 3,000 µs of CPU and 38 context switches, and the guards took 1,900 µs and 26 of those. A prototype with no terms, witness or checks did its guards' work in 600 µs.
It had one loop, raw system calls and Linux AIO, so the plan was to give the product the same: no hand-off between goroutines, no blocked thread, and no call that wakes the runtime's monitor.

This entry is about the parts that all engines share. **They did not get near the prototype**, and [the last section](#what-remains) says what stands in the way.

## Where it went

Twelve shards took 720 writes a second on five crowded cores and ext4. These are shares of a profile. Each kind took about 950 µs for a write.

| | Followers' guards | Primary's guard |
| --- | --- | --- |
| writing and syncing the log | 21% | 4% |
| the runtime's monitor | 11% | 9% |
| sleeping and waking, in `epoll` and on futexes | 10% | 13% |
| sending to a peer, mostly in the kernel | 5% | 6% |
| reading from a peer | 4% | 3% |
| the rules: the rest of a fetch and of taking a batch | 16% | 14% |
| checking files | 13% | 6% |
| carrying the statement | | 19% |

Two guesses were wrong.

- **Hand-offs between goroutines are not the cost.** A guard of this size has one processor, so a hand-off wakes no thread. All of the Go scheduler outside its poller was 3 to 4% of the guards' time.
  A driver that ran the handlers as callbacks could gain no more than that, and would have needed each rule that waits to be written a second time. It was not built.
- **No function is slow, but all are cold.** The engine's `State` reads a few dozen fields and took 25 µs for each write. Each wake-up begins with nothing in the caches and nothing in the TLB.
  So what counts is how many times a process wakes, and how many pages it then touches. The witness, which is already a copy into mapped memory, was too small to see.

## What each change gains

Ten fleets of six shards ran at once on 20 cores of a quiet machine, about 70% busy, each with 360 skewed writes a second through a gateway. Each had other switches on, so all met the same noise.
All had the PostgreSQL engine's own savings of the same day. The figures are µs for a write, in four runs of 20 s. Two more runs did not end within their 150 s, and gave nothing. No write failed.

| Build | Followers' guards | Primary's guard | Guards' switches | Whole write |
| --- | --- | --- | --- | --- |
| before | 759; 785; 735; 761 | 800; 820; 761; 789 | 20.7 | 2,547; 2,732; 2,444; 2,549 |
| direct appends alone | 603; 610; 605; 587 | 803; 823; 779; 783 | 15.0 | 2,408; 2,528; 2,368; 2,369 |
| the unhurried spare alone | 631; 626; 599; 655 | 735; 761; 713; 752 | 17.9 | 2,354; 2,498; 2,258; 2,420 |
| huge pages alone | 775; 788; 736; 789 | 809; 824; 758; 808 | 20.9 | 2,600; 2,691; 2,439; 2,606 |
| **all three** | **517; 556; 486; 490** | **754; 775; 720; 732** | **13.5** | **2,271; 2,466; 2,170; 2,228** |
| and the append submitted in the call | 474; 493; 454; 445 | 750; 769; 725; 728 | 12.2 | 2,225; 2,365; 2,139; 2,173 |
| and the primary's log written by a raw call | 496; 505; 483; 532 | 680; 729; 668; 697 | 11.6 | 2,167; 2,376; 2,126; 2,248 |
| and 10 ms of slack for the runtime's monitor | 523; 531; 485; 511 | 729; 764; 692; 726 | 12.1 | 2,272; 2,403; 2,152; 2,270 |
| and the heap in huge pages | 515; 509; 473; 495 | 739; 763; 705; 712 | 13.4 | 2,262; 2,358; 2,132; 2,202 |
| and a heap that may triple | 517; 505; 481; 532 | 760; 768; 713; 770 | 13.4 | 2,271; 2,376; 2,142; 2,327 |

Direct appends and the unhurried spare were kept. Together they take a third off the followers' guards, and **11% off a write**. The median wait rose from 3.5 to 3.6 ms.
The kernel's own threads are not in these totals. They do a little more for a direct append than for a plain one, and the spare now makes fewer of either.
The limit of 150 appends a second, described below, came after these runs. It sends the busiest shards back to plain appends, and the fleet was not timed again. Nor was MySQL timed.

The last five rows were not kept:

- **A raw write on the primary** gains about 50 µs, but a frozen file system would then freeze the guard, which could not say why, nor answer a fence. Holding the bytes in memory would be as cheap,
  but a killed guard's log would lack writes that it has today, and that matters when the server's files are lost too.
- **More slack** lets any unannounced disk call hold a guard's only processor for 20 ms.
- **The heap's changes** gain nothing that can be told from noise, and cost each guard 1.5 MB and 20 MB.

## Direct appends for every engine

simdb's log [already wrote past the page cache](direct-log.md). Its core is now `disk.direct`, with one driver for coroutines and one, `disk.Appender`, for the two logs that goroutines keep. No format changed.

Forty processes each made about 80 durable appends of 300 bytes a second, on a crowded machine. These are two runs, less what the pacing alone took. Kernel threads are those of the whole machine, and so only a hint.

| Way | Own CPU, µs | Own switches | Kernel threads, µs | Median wait, µs |
| --- | --- | --- | --- | --- |
| `pwrite` and `fdatasync` | 247; 228 | 8.3; 8.1 | 53; 90 | 957; 896 |
| io_uring, through the page cache, on a worker | 216; 205 | 6.3; 6.3 | 41; 68 | 1,316; 971 |
| **io_uring, direct, on a worker** | 141; 136 | 3.0; 3.0 | 84; 87 | 990; 792 |
| io_uring, direct, submitted in the call | 112; 103 | 1.3; 1.4 | 121; 89 | 563; 631 |

The second row would have needed no alignment and no care for readers, but gains almost nothing. Linux AIO stays out, since it delays a killed process's sockets by 60 ms.

The last row is simdb's. It is not used here, because ext4 may wait for its journal inside the call, and the whole process then stands still. A SQL guard also carries its standby's sessions,
and if it is taken for hung, its server is restarted with it.

What had to be added:

- **The feed reads what was just written**, which is no longer in the page cache. The ring's buffer therefore keeps the last 192 to 384 KB, and reads are served from it.
  A log that takes over 1.9 MB a second would outrun that, so it goes back to plain appends. Below that rate, whatever reads the log later, such as the check after a checkpoint, reads it once from the disk.
- **A start waits for a dead process's write**, as simdb's does. The first version would have deadlocked when an engine opened its log again before it had let go of the old one.
- **A full disk** sends the append the plain way, since only that tells a failed write from a failed sync. Any other failure is a failed sync, and so damage.
- An append is plain if it begins a segment, needs zeros written ahead, or follows bytes that are not synced. So is every append on a tmpfs, or where io_uring is forbidden, as in most containers.

**A wrong guess: that a cheaper append is also a quicker one.** A direct write ends on a kernel thread of the core that takes the disk's interrupts. With that core crowded by other work, one shard at 500 writes a second
had a median of 5.2 ms against 3.9, and 7.6 against 5.8. Its highest rate was 8 to 22% lower in one sitting, and 0 to 3% in another. We suspected that the workers had strayed to other cores, but they had not, and submitting in the call was no cure.
So a log that takes over 150 appends a second stays plain. A quieter shard on such a machine still pays that millisecond.

Two more prices remain. The kernel keeps a worker for each thread that has submitted, which was three or four in each follower.
And the submitting thread posts the result, so an append is answered late if that thread has meanwhile begun a long disk call, such as syncing a spare segment. The primary then turns to its spare follower after 25 ms.

### Power cuts

`disk/disktest` puts a file system on two stacked loop devices, so that the lower one's page cache is a disk's volatile cache. The first version cut the power by shutting the file system down.
With `O_DSYNC` taken out, ext4 with a journal still passed most of the tests, since it flushes the device as it aborts its journal. The image is now a `memfd`, and the cut seals it against writes.
With `O_DSYNC` taken out, all three logs then fail on all three file systems.

| Test | Cuts under load | Lost |
| --- | --- | --- |
| the PostgreSQL and MySQL logs by themselves, on ext4 with and without a journal and on XFS, cut in mid-append | 480, and 480 more with the limit on busy logs | nothing |
| `cases/slow/power-cuts postgres`: all three machines of a shard at once, on ext4 | 45, with 52,749 acknowledged writes | nothing, and no log was behind its witness |
| the same on MySQL | 12, with 5,705 | the same |

Those runs came before that limit. With its writers slowed to stay under it, the case lost none of 2,644 writes in 15 more cuts of PostgreSQL. With `O_DSYNC` taken out, it found a log behind its witness within two cuts.

## A spare that nobody reads

A PostgreSQL follower outside the write quorum took a batch every 50 ms, for its readers' sake, though a standby with no reader is fed only twice a second. At 60 writes a second that was about a fifth of all appends.
A fetch now says when nobody waits for the follower, and the primary may then hold it for up to 400 ms, as it already did on the other engines. The field decides only when an answer is sent, never what counts.
An older primary ignores it, and an older follower never sets it.

In return, such a standby's first reader may find it 0.9 s behind, where it was 0.55 s. And if both the primary's and the quick follower's disks are lost, which no promise covers, the spare lacks up to 400 ms of writes, not 50.
Observers, followers with clients, and any that has just had a batch of over 128 KB keep the old pace.

## Huge pages for the program: built, and taken out

A write runs through many pages of a program of 27 MB, and in a virtual machine each miss of the TLB walks two sets of tables. With the programs on a tmpfs of huge pages, the guards took 7 to 10% less beside a twin fleet on a very crowded machine.
So a replica was made to ask for that itself, by `MADV_COLLAPSE` on its code and constants. On ext4 and a less crowded machine that gained 2 to 4%. On the quiet machine it gained nothing, though we did not check there that the kernel had agreed.
It cost a machine about 13 MB, and each replica's resident size counted all of it. The commit "Keep a replica's program in huge pages" has the code.

## What remains

The guards take about 1,250 µs, which is twice the prototype's. These rough figures are the shares of a profile with direct appends, and before the spare was slowed, applied to today's totals.

| | Followers, µs | Primary, µs | What would remove it |
| --- | --- | --- | --- |
| sleeping and waking | 80 | 110 | fewer wake-ups. The primary's guard wakes for the request, the stream, the acknowledgement and the answer |
| sockets and TLS between peers | 60 | 70 | nothing short of batching across shards |
| the append, with its worker | 90 | 25 | 40, by submitting in the call |
| the rules, and the engine's state | 110 | 125 | little: it is cold code, with no function over 1% |
| carrying the statement | | 155 | the prototype has this too |
| the runtime's monitor, and garbage | 35 | 65 | 50, by the raw write |
| checks, watchers, the feed and the stream | 135 | 195 | doing them less often, or once for many guards |

No rewrite of the scheduler or the transport shows in that table. Two designs do. Taking the server's WAL sender off the commit path removes one of the primary's wake-ups, and two processes from the path.
Guards that share a process would keep their code warm, and share their wake-ups, watchers and runtime. The study that built the prototype measured 29% for that alone.
