# What a promotion reads, and a successor that is ready

A PostgreSQL outage grew with the data, because a promotion read every file whose date had changed. It grew with reports on the standbys, because their replay stood still.
And an empty shard's promotion spent 130 to 200 ms on steps whose floor is about 20.

**A promotion spares a busy file only where it has [ruled a stranger out](#ruling-a-stranger-out-beforehand). Otherwise the outage still grows with the tables that are being written.** The tables just below are of a version that skipped all those files, and the unchanged ones too. They are from `cases/slow/postgres-promotion`, on four cores of a crowded machine with a shared, busy disk. Equal runs differed by up to 70%.
Each promotion now logs how long its steps took. "Before" is `de423988` with that log added.

| Step of an empty shard on a tmpfs, ms | Before, two promotions | After, medians of five runs | What changed |
| --- | --- | --- | --- |
| files | 64; 83 | 8 to 11 | It reads only what has changed. Half of the rest is a look at 900 files' dates. |
| the server ends recovery | 64; 48 | 28 to 47 | Nothing, but that the guard leaves it the processors. |
| 2,048 transaction IDs | 48; 41 | 10 to 14 | They are drawn by subtransactions. |
| the rest | 30; 16 | 10 | Nothing. |

| Outage on the disk, ms, three kills each | Before | After | Its step for files |
| --- | --- | --- | --- |
| 64 MB | 724; 331; 285 | 834; 1,062; 698, while the disk was at its busiest | 8 |
| 3 GB | 1,052; 1,742; 1,344 | 556; 757; 679 | 32 |
| 3 GB, out of the page cache | 2,377; 2,251; 2,152 | 312; 444; 391 | 12 |

What is left there is mostly syncs, on a disk that others were filling. On PostgreSQL 18, one kill each at 64 MB, 1 GB and 3 GB cost 0.55, 0.85 and 0.48 s there.

| On a tmpfs, ms | Before | After |
| --- | --- | --- |
| 6,000 new tables, each with an index and a sequence | 2,049; 5,291; 1,886 | 719; 2,695; 784 |
| a planned move's pause, the median of nine | 414 | 321, with other changes of the same day |

With those tables, the step for files still took 100 to 300 ms, since they had all just been written. The slow second kill promoted a former primary, for which see the sequences below.

## Which pages a promotion reads

A file's date changes when the server writes it and when a stranger does. Only the second is a reason to read it.

| Option | Verdict |
| --- | --- |
| Read the pages that the log names. | They are the ones that the server has just written, and come back from the page cache. A stranger's write can be anywhere. |
| Ask the kernel who wrote. | `fanotify` tells only root, and a reader's backend that evicts a page has often gone by the time that its event is read. Not built. |
| Take a close after a write for a stranger's. | The checkpointer closes every file after each restartpoint. |
| Ask whether the log gave the server cause to write that segment. | Chosen. |

So a promotion reads what has not been read since the start, what changed with no cause, and 32 MiB of the busy files. No clock decides that.
That alone [let a stranger's write to a busy file through](bugs/harmed-busy-file-was-promoted.md), and the next section deals with that.
A standby that has just started still reads all that it has yet to, since a start is when lost writes show. Agents don't yet prefer a standby that has finished.

Routine readings are cheaper as well. The checksum uses AVX2, a page is no longer read again for a change that is only in a buffer, busy files are read at most every 2 s,
and a turn waits up to 5 s for a swamped machine. These were not timed one by one.

My first version subtracted from the longest duration, which overflowed, so a promotion just after a start looked at no file. Five existing tests caught that before it landed.

## Who has had the file open

A stranger must open a file to write it or map it. So a standby counts the openings and closings of each segment of a file of 4 MiB or more, and of its visibility map,
and matches them against the descriptors of the server's processes. It may leave a segment unread only if all of it has been read since the last one that it could not match.
A second name, a hole, another file in its place, a lost event or a missing watch all mean that the segment is read.

| Option | Verdict |
| --- | --- |
| Read every changed file, as before. | It misses nothing, but the outage grows with the data. It is what happens at any doubt. |
| Watch the directories alone. | They hear nothing of a hard link elsewhere, and small shards would pay for each opening. |
| Watch the files alone. | The kernel merges equal events, so a stranger's opening could hide behind the guard's. |
| Watch both, on standbys with large files. | Chosen. |

| Outage on the disk, ms, on two crowded cores | `de423988` | With the watch |
| --- | --- | --- |
| 64 MB, medians of three kills | 1,013; 919; 825 | 1,060; 720; 485 |
| 1,200 MB, each kill | 2,782; 1,969; 1,870; 2,215; 1,952; 1,848 | 1,115; 819; 1,441; 673; 1,558; 1,156 |

In each run at 1,200 MB the slowest step for files took 0.7 to 1 s, probably because a segment had yet to be vouched for. A first version took 1,787 to 2,649 ms there.
The guard's own openings used up its turns to ask the server, and it hurried only one reading in a minute.

Three kinds of harm to a large, busy file leave no such sign: what a disk does below the file system, a write by a process
that has had the file open since before it was watched, and a cut by name that replay fills with zeros before the file is next measured.

## Why busy files are read after all

`8501e6a8` read changed files for up to 5 s, and so found those three kinds. `1cc90d75` did not, and a client could count a table short. To find them with no wait, each page would have to be checked as the server reads it.

| Option | Verdict |
| --- | --- |
| Stop each of the server's reads in the filter of system calls. | It would find all such harm at any time. But a filter can't be taken off, so every miss of the buffers would cost a trip to the guard for good. Rejected on paper. |
| Stop only reads of descriptors with high numbers, which the guard hands out while files are unchecked. | A backend would keep those for its life, and any that had the file open before would pass unseen. Rejected on paper. |
| Stop a backend as it opens an unchecked segment. | It opens all of a table's to learn its length, so a large table's first write waits as long as before. |
| Read only each page's header, since the server itself refuses a wrong checksum. | A cached GB took 110 to 135 ms through a mapping and 160 to 230 with small reads, against 180 to read it whole. It still grows, and finds less. |
| Skip what has stayed in the page cache since it was read. | The kernel does not say whether a page has left and come back, and this does nothing about an old descriptor. |
| Read them all, however long that takes, as `de423988` did. | A shard that is larger than its memory would be down for minutes. |
| Read what is in doubt with no limit, and then the other busy files for up to 5 s. | Chosen, for the files that the next section can't clear. |

A server with over 1,000 files also went by events alone to learn which had changed, and so missed a write through a mapping or by another name, which `8501e6a8` found by the file's date.
It now looks at every date. With the reading of unchanged files taken out, `TestAPromotionFindsAFileAmongManyThatWasWrittenThroughAMapping` failed in one run of three before that. The figures for 6,000 tables below are from before that, and a later run had 1,089, 3,959 and 1,136 ms, with 596 for files at the median.

With that alone, the watch only decided which segments might be left when the 5 s were over. The figures are of `cases/slow/postgres-promotion` on a disk, with updates spread over the whole table, and three replicas on four cores.

| Table | Outage of each kill, ms | Its step for files |
| --- | --- | --- |
| 2 GB | 781; 761; 513 | 558; 537; 343 |
| 10 GB, beside a run of tests on the same cores | 5,435; 4,738; 3,825 | 4,939; 4,118; 3,486 |
| the same, out of the page cache | 7,326; 7,033 | 6,914; 6,474 |
| 6,000 tables, each with an index and a sequence | 1,006; 2,062; 684 | 587; 240; 406 |

In those runs the old primary showed a new write 0.2 to 1.1 s after the outage had ended.
In a profile, half of the reading's processor time was the kernel's copying, a quarter the opening and closing of watched files, and a tenth the checks.
The slow kill among the 6,000 tables promoted a former primary, which drew from [every sequence](#sequences) for 1.6 s.

With 2 GB under 1,200 transactions a second, and a compiler on the same cores, one outage was 2.9 s. The old primary showed a new write after 3.1 s, and a killed standby after 5.5.
A standby that had missed 1.4 GB of log took no copy, and was healthy 36 s after its machine's return.

A planned move pays for the reading too. Its next primary could read while the old one still serves, but that takes a new request before the fence, and was not built.

## Ruling a stranger out beforehand

Two of those three kinds of harm can be ruled out with next to no reading. The third, harm from below the file system, is then found in a large busy file when it is in a large quiet one: at its next reading, which is just after the promotion.
`8501e6a8` found it before, if 5 s were enough. That much is given up.

| An opening that is older than the watch | Verdict |
| --- | --- |
| A read lease on each file before the server starts. | It says nothing of the files that are made later. |
| Count by name from a file's creation on. | A directory's events alone are merged, and miss other names. |
| Search every process's descriptors and mappings. | A guard is not root, and can't see root's. |
| A write lease on a copy of the startup process's descriptor. | Chosen. The kernel grants it only if that is the file's sole opening, which it is for a moment after each restartpoint. It is taken again at each such moment, and corrects the count. |

A cut by name takes all that follows it. So the promotion looks among a segment's last 32 pages for one that the server has not written since the segment was read. If there is none, it reads that 32 MiB and tries the part before.
A table that is so hot that all of its pages have changed is thus read as before.
My first version went by the checkpoint before the reading, and found no such page in a table that had just been loaded. It now goes by the earliest change that was still in a buffer.

These are of `cases/slow/postgres-promotion` on a disk and four cores, one run each. `--timed` lets the servers spread their checkpoints. Without it, two are forced just before each kill.

| Table and checkpoints | Seconds of load before each kill | Outage of each kill, ms | Median step for files |
| --- | --- | --- | --- |
| 3 GB, spread, with every busy file read | 15 | 1,479; 958; 1,021 | 701 |
| 3 GB, spread | 45 | 2,445; 398; 364 | 159 |
| the same, beside tests on those cores throughout | 70 | 3,087; 1,009 | 2,494 and 207 |
| 64 MB, spread | 5 | 882; 413; 350 | 70 |
| 3 GB, forced | 20 | 1,212; 525; 1,389 | 388 |

So a standby that has settled fails over as quickly at 3 GB as at 64 MB. Both first kills with spread checkpoints were slow. They came just after the bulk load and beside other work, and were not traced.
Neither 10 GB nor a cold cache was run.

## Keeping the proof ready

With default settings that proof was often missing, and [10 GB took up to 3 s](figures-against-1cc90d75.md#a-heavy-shard). These were the causes, from a reading of the code and a trace of each doubt and each turn.

| Cause | Change |
| --- | --- |
| A short restartpoint closed its files before the guard had seen their descriptors. | The filter of system calls already stops its last listing of a directory. The guard looks at the descriptors then. |
| A sleeping background writer closes its files in its first round after a restartpoint, which was one that had just opened them. | The guard wakes it 50 ms after the restartpoint, when it has nothing to write. |
| A login that had evicted a page was gone before the guard looked, as we infer. | It looks at once, at the youngest process first, and the port holds a standby's answer to a login until it has. The control of `harmed-busy-file-is-promoted` spared its table in 3 of 7 runs with neither, in 9 of 11 with the first, and in 6 of 6 with both. |
| One overflow of the kernel's queue of events, which the guard's own reading can fill, ended the watch for good. | The watch begins again. This was found by reading. |
| One bound on a witness's age served a whole segment, so after a bulk load only its first part had a witness. | Each part goes by its own last reading. |
| Newly loaded parts were read with 2% of a core, or for 50 ms in each 5 s on a swamped machine. | A part is hurried once it has a witness, with up to half of a core. |
| A doubt outside its segment's spell was never hurried. | It waits for the next spell. |

| Option that lost, on paper | Why |
| --- | --- |
| Stop each opening for writing in the filter. | It would be exact, but each login on a primary would make a dozen more trips to the guard. |
| Stop each process as it exits, or each `fsync`. | Such calls fail once the guard is gone, and neither a C library nor the server survives that cleanly. |
| `fanotify` | It names the process only to root, and the shipped units have no privilege. |

A disk's harm reaches the server only in a page that has left the page cache. So a promotion now asks the kernel which spared parts have, and reads them unless they are over 1 GiB.
A question takes 0.3 ms for 32 MiB, so it asks about 3 GiB at most. The first bound was 25 ms, but a tester saw by reading that one wait for a processor would then leave the rest unasked.
That gives back most of what `8501e6a8` found. It costs a shard whose cache has lost up to 1 GiB the time to read that, and one that is far larger than its memory nothing.

All of these are single runs on a disk and two cores of a crowded machine, often beside a second lab. So the outages are far above a quiet machine's, and say less than what was spared. The fifth that is the goal has not been shown, and 10 GB was not run.

| Run | Outages, ms | The step for files, ms | Spared |
| --- | --- | --- | --- |
| 64 MB, 1 GB and 3 GB, each killed 5 s after its load and two forced checkpoints | 890; 1,120; 1,210 | 85; 245; 228 | all but at most two parts of each |
| the same, with the glance left out beyond 1 GiB | 1,520; 2,490; 1,230 | not kept | not kept |
| `postgres-promotion --timed`, 64 MB | 607; 1,011; 770 | 84 at the median | not kept |
| 6 GB, 20 s after its load | 6,238 | 1,748 | 2.3 GB |
| then an old primary, 30 s after its start | 3,476 | 2,979 | nothing |
| then the first again, 24 s after its start | 573 | 132 | 5.4 GB |
| 4 GB, the same three kills, with the lease taken at the start | 1,199; 1,125; 566 | 619; 519; 74 | 1.8; 2.9; 3.7 GB |
| 64 MB, 1 GB and 3 GB again, with that | 650; 1,450; 3,090 | not kept | not kept |
| and once more, to keep its logs | 670; 1,230; 2,110 | 74; 221; 332 | all but at most five parts of each |
| 5 GB at `590aa022`, with a third of the time stolen | 6,853; 9,386 | 5,108; 7,504 | 2 GB; nothing |

Both slow kills at 6 GB came before the end of a restartpoint, so we infer that they lacked the lease. A standby now takes it as its server starts. A new segment still waits for a restartpoint.

**In the last two runs of three sizes the outage still grew, 4.8 and 3.2 times.** In the one with logs, the wait for the old primary's lease grew most: 89, 417 and 599 ms. That wait ends when its host sees it exit.
We guessed that large processes are slow to end. The cause was [the replica's next run](bugs/lease-wait-grew-with-the-data.md), and is mended.

With 2 GB under 1,175 transactions a second, the outage was 0.32 s. A killed standby showed a new write after 7.1 s, and the old primary only after 32.
With a report on each standby, the outage was 3.5 s against plain replication's 1.0, which misses its goal. Neither was traced.

In one later run with 1.5 GB the old primary needed no rewind, and showed a new write after 6.8 s. That does not explain the 32.

`TestAPromotionSparesALargeFileThatOnlyItsServerHasWritten` once ran out of its minute on a shared core. A trace with six copies on one core showed why it can: in 4 of 12 runs the first try missed,
since a file had been closed that the guard had not matched with the server's, and a try took 12 to 18 s. On idle cores one takes 5.6 s, so a minute had about eleven.
The test now makes ten tries, however long they take. In 30 runs with five copies on one core, five needed a second and one a third.

That was not enough. With five copies on three cores most tries missed: 13 runs in memory took up to nine, and one of 20 on a disk used up all ten. In the trace, one process often had the same descriptor
before and after a closing. We infer that the background writer had closed the file and opened it again between two looks. The order of the events could tell that from a stranger, but that is not built.

So the gate's test now waits 4 s after its restartpoints, which lets the guard read the file again. Its first try passed in 21 of 21 crowded runs. It no longer shows that a restartpoint leaves the proof standing.
`TestAPromotionSparesALargeFileJustAfterRestartpoints` keeps the form that does, outside the gate. A form with no new restartpoint in each try never spared the file in one of 44 runs, probably for want of the lease.

A later trace named who had closed the file, by `fanotify`, in four crowded runs. It bore the inference out in none of them. Each missed opening was a whole opening and closing between two looks, by a process that wrote a page out to free a buffer.
That was the background writer, which closes its files in the same round if a restartpoint has just ended, or one of the guard's own sessions, which closes them with its transaction.
Nothing in the events tells either from a stranger, so the form that overflows the buffers and does not rest misses by chance, whatever its limit. Such a miss costs only a reading.

The gate's test is strict again in the part that the guard does promise. Its buffers hold the whole table, so only replay and restartpoints open the file. Once it has been spared, the routine readings are held, and three restartpoints in a row
must each leave it spared at the first try, with no rest. That passed 24 of 24 crowded runs. The form that rests is now `TestAPromotionSparesALargeFileThatHasOverflowedTheBuffers`.

What still stands in the way of an outage that never grows:

- The kernel does not say who opened a file. An opening of the server's that ends before the guard has looked counts as a stranger's, and its segment must be read again.
  Starved processors make that likelier. So do a background writer that first opens a segment in the round after a restartpoint, and a checkpointer that opens one only to sync it.
- A standby that has just started has all of its reading to do, and one amid a bulk load has what is still in its buffers.
- A stranger's opening can still be merged with another that comes in the same microsecond. If it stays open, it then goes unseen until the next lease.

## From the kill to the first write

This is one kill of a small shard on a tmpfs, with timestamps added, and every part on the same four cores. The range is that of all the kills that were traced.

| Step | ms | Range |
| --- | --- | --- |
| the kernel closes the dead guard's sockets | 11 | 0 to 36 |
| lock, fence and commit | 18 | 18 to 60 |
| the standby's sessions end, and changed files are found and read | 13 | 7 to 13 |
| unchanged files are read | 13 | 13 to 23 |
| the catalog's verdict, the ledger and the signal | 6 | 6 to 7 |
| the server ends recovery, of which 17 copy a segment | 25 | 25 to 34 |
| transaction IDs, settings and the relay | 15 | 10 to 15 |
| a write quorum, and the access rules | 10 | 10 to 13 |
| the backends' start | 8 | 8 to 12 |
| the clients' SCRAM | 22 | 8 to 35 |
| the first write | 19 | |
| in all | 160 | 142 to 243 |

The reading of unchanged files is not 100 ms, which is only its limit. It no longer surveys them first, skips empty ones, opens a visibility map only if a page needs it, and uses bare descriptors.
To overlap it with the end of recovery, the guard would have to hold the startup process before that writes its history file, since a promoted server may vacuum a harmed page into the log.
That would save at most the row's 13 ms, and no processor time, so it was not built. The largest part left is the 50 ms from the backends' start to the first write, which only a pool's warm backends avoid.

When a cell of a nine-shard fleet was cut off, the 0.55 s around its promotions took 2.2 s of four cores, against 1.4 s just before. The agents and stores took 370 ms more, the guards and the gateway 270, and the servers 200.
TLS handshakes were about 280 ms in all, the reading of files 56, and the end of recovery 52. That is one sampled run with few promotions, but it says that the promotion's own steps are the smaller part.

| Median of five kills on a tmpfs, ms, in turn | `1cc90d75` | Now |
| --- | --- | --- |
| the outage | 220; 218; 207 | 217; 205; 166 |
| its step for files | 52; 49; 44 | 27; 24; 26 |
| a planned move's pause, of nine, once | 245 | 227 |

## Transaction IDs

On a plain server, 2,048 aborted transactions took 8 to 12 ms. As many subtransactions, each with an empty message, took 2 to 3.5, and 1.5 if they were nested.
They go by the 63, so that no standby sees a transaction that has overflowed its list.

## The segment

Segments of 2 MB cut the end of recovery from 38 and 44 ms to 26 and 26 on a tmpfs, which did not show in the outage: 209 and 211, against 242 and 198. On the busy disk that step took 105 to 200 ms, so they should gain more there.
They were left out, since a shard keeps its size for good, and a heavy one would archive eight times as many files. To try them, add `--wal-segsize 2` to the call of `initdb`.

A switch record would fork the old timeline in a new term. And to hand the server a prepared file saves only the zeros, since the part in use must still be copied. Neither was built.

## Sequences

A database's first login waits until its sequences have been passed over. Their files were screened only after the promotion's checkpoint, and by the server.
The guard now reads them at once, leaving out those that the server has yet to write, and draws from the rest by the 32.
**That still grows with their number.** A former primary's idle sequences all seem to have values left, so each needs a draw. To end that, a replica would have to store which sequences the log has copied.

## Reports

| Option | Verdict |
| --- | --- |
| Carry the standbys' feedback to the primary. | A report that begins just after its login races the feedback. To close that, the primary would have to put off pruning all the time, or a login would have to wait. It does nothing for locks. Not built. |
| A short `max_standby_streaming_delay`. | It would cancel reports on every standby. |
| The last current follower gives up its readers. | Chosen. A follower that has been held up for 1.5 s asks the others for their status, which every release answers. |

With a report on each standby under 2,000 transactions a second, one was 283 MB behind and the other none. The outage was 0.35 s, where it had been 3.9.
Short reads through a gateway had no gap over 0.1 s. One of the two reports was cancelled.

Two later runs on four cores had outages of 3.0 and 2.9 s, for clients that try each replica in turn. In the one that was traced, the new primary took writes after 0.4 s.
But the other standby, which was 290 MB behind, kept logins waiting for over 1.5 s, and the clients' `connect_timeout` was 2 s. A later run, with an outage of 1.8 s, had one such login, and its stack was dumped.
It was in `Storm.hold`, by which a standby on a swamped machine [makes a caller rest](postgres-fleet.md) that is back at once. So the cause was the load's sharing those four cores, and not the lag. That rest was left as it is, since large fleets need it.

## Preloading

A drill's preload wrote one row in each transaction. In batches, two shards took 256 MiB in 5 s.
