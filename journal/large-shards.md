# simdb: shards of gigabytes

With 1 GiB in 20 million keys a replica took 5 to 8 GB and 27 s to load, and each snapshot stalled writes for up to 2.5 s. A primary of
4 GiB that was killed kept its sockets open for most of a second. All four came from one choice: a Go map and a slice of strings, which
the collector traces and doubles, which a snapshot copied in one turn, and which lay in a million small pages.

Times here are from four cores of a 32-core virtual machine whose load average was 45 to 140. Compare only the sides of one table.

## Three ways to hold the keys

`experiments/tables`, one processor, 20 million keys of 9 bytes with values of 45, one run each, side by side.

| | Go map, as in 0.1 | Pebble 2.1 | Slabs |
| --- | --- | --- | --- |
| CPU for an insert | 1.6 µs | 3.4 µs | 0.47 µs |
| CPU for a read and a write of one key | 0.72 µs | 15 µs | 0.35 µs |
| longest stall among those | 1,278 ms | 448 ms | 12 ms |
| stall to begin a snapshot | 1,187 ms | under 0.1 ms | under 0.1 ms |
| most memory | 4.9 GiB | 2.4 GiB, with a cache of 1 GiB | 1.3 GiB |
| memory for being open and empty | none | 2.4 MiB | none |
| a restart | reads everything | 1 s, with a flush | reads everything |

Pebble was not tuned beyond a Bloom filter, a 64 MiB memtable and that cache, and the values are zeros, which flatters it. It wins the restart, and it could hold
more than memory. But a whole write costs a primary about 3 µs, and `INCRBY` must read. Its goroutines can't run in the simulation either, which
would then test another engine than the one that ships. It is the design to return to if shards must outgrow memory.

Two more were dropped on paper, and not measured. Copy-on-write pages: scattered writes touch nearly every page within one snapshot, which doubles the memory.
An append-only arena: it needs a cleaner, with a policy, that must not move what a snapshot has yet to read. Slabs of equal cells
need neither. The last record fills any hole, and a snapshot is a count for each slab, plus the few records that change before their turn.

A record in memory is a snapshot's item byte for byte, and the order of items never mattered. So the files and copies are those of 0.1.

## On real processes

`experiments/large`, three replicas on one disk, beside 500 small writes a second.

| 1 GiB in 20 million keys | One disk, three runs as the code was tuned | tmpfs, one run |
| --- | --- | --- |
| a replica's most memory, as a reseed's source too | 1.3 to 1.4 GiB | 1.4 GiB |
| the longest write during a snapshot | 34, 87, and last 48 and 57 ms | 18 ms |
| a follower killed with its log at the longest, until it has caught up | 8.2 to 9.5 s | 8.9 s |
| a follower's disk emptied | 9.5 to 11.4 s | 9.0 s |
| write p99 meanwhile; when calm | 15 to 25 ms; 1.0 to 1.3 ms | 1.1 ms; 0.7 ms |
| the longest write when the primary is killed | 32 and 36 ms | 49 ms |

With 4 GiB in values of 64 KiB, on the disk, three killed primaries cost 38 to 43 ms.

| | Before | After |
| --- | --- | --- |
| a million values of 1 byte: memory; after deleting them | 210 MiB; 204 MiB | 37 MiB; 7 MiB |
| the primary's CPU for each of those writes | 2.6 to 3.2 µs | 2.5 µs |
| 400 values of 1 MiB, written four times: memory | 885 MiB | 569 MiB |
| the primary's CPU for each of those writes | 5.2 to 5.7 ms | 5.3 to 5.4 ms, but 6.3 ms the first time |

## What went wrong on the way

**Long values cost up to twice the CPU** (8.4 to 11.2 ms against 5.6 to 6.4). With the data off the heap, the collector saw a heap of 4 MB and ran
after every few values. An untouched allocation of an eighth of the data, up to 64 MiB, put it back.

**A released table could have been saved as an empty snapshot.** Maintenance holds on to its store across a yield, and damage found meanwhile frees
the table. That was caught by reading, not by a test. A released table now gives only views that fail, and there is a test.

**A reseed's p99 stayed at 10 ms** when its pieces were cut from 1 MiB to 128 KiB, so the pieces seemed not to matter. The runs were so short that their p99 was one
wait of about 25 ms, in the first 0.2 s. After that, on a tmpfs, it is 0.7 to 0.9 ms against 0.6 to 0.7 when calm. The long pieces were not timed that way. On one
disk it is 2 to 20 times the calm figure, since the receiver's writes share the disk with the source's syncs. Syncing the copy each 1 MiB in place of each 4 MiB made no clear difference.

**A snapshot slows the log's syncs, and a primary answers slow syncs with a rest** twelve times as long. It now takes none during a long snapshot of its own. On the disk,
the slowest writes that remain come at a snapshot's end, when three replicas delete a gigabyte or two each.

**Plain `REFUSED` would have been wrong at the memory limit.** A client takes it to mean that the write never applies, though an earlier attempt may
have. `REFUSED RETRY` is safe, but holds up the session's reads and deletes until the write's deadline. Hence `DECLINED`, which 0.1 reads as the latter.

## A quicker start

A killed follower with 1 GiB in 20 million keys took 12 s to return. `BenchmarkStartOfALargeShard` and a profile showed where: two fifths of a start was waiting for memory, at a random place in the index for each key.

| Change, each on top of the last | The benchmark, on a busy machine | A killed follower with its log at the longest, three times on 8 cores |
| --- | --- | --- |
| version 0.2 | 16.9 s | 8.4, 11.6, 12.1 s |
| a snapshot's keys are listed under their part of the index, and each part is built in the cache; one buffer for reading | 10.9 s | |
| varints with no branch for each byte; frames that are wanted whole are not decoded; a fuller index; both cache lines of a record are fetched | 9.3 s | 6.3, 6.4, 8.1 s |
| a snapshot after one entry for every eight keys, not four | | 3.6, 4.2, 4.6 s, on a second machine of that kind |

The last is a trade: a shard of over four million small keys writes up to twice as many snapshots. An entry had come to cost five times what a key does, so the log was over half of a start.

## A reseed and its source

The goal is a write's p99 of twice the calm figure, while a follower is copied. Machines of 8 cores, with all three replicas on one:

| | Calm p99 ms | During the copy | The copy |
| --- | --- | --- | --- |
| 1 GiB, version 0.2, one run | 1.6, 5.3 | 40.8 | 14.9 s |
| 1 GiB, now, one run | 2.7 | 9.7 | 9.5 s |
| 6 million keys, on the disk | 2.4, 4.1, 4.0 | 8.8, 9.6, 6.4 | 3.0 to 3.8 s |
| the copy is synced every 256 KiB, not 4 MiB | 1.8, 1.7, 1.4 | 8.6, 12.7, 8.6 | 3.1 to 4.6 s |
| every 64 KiB, in pieces half as long | 7.7, 5.8, 7.3 | 8.6, 10.9, 11.3 | 8.4 to 11.0 s |
| 6 million keys, on a tmpfs | 1.9, 3.5, 4.1 | 3.2, 6.4, 5.2 | 3.3 to 4.1 s |

So the goal is met with no disk, and missed where the receiver shares its source's disk. We expected shorter syncs to cure that, and they did nothing. The cause was not found. A virtual disk's flush may wait
for its host to allocate the copy's new blocks, however few. A receiver with a disk of its own, as in a real fleet, was not timed.

## Left

A start still reads everything, and much of it is the first touch of fresh memory. A copy is not pipelined. Huge pages were not switched off to time their share of the failover.
