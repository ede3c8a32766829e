# One journal for a host's replicas

## The question

With direct writes, 25,000 writes a second on one machine make about 35,000 requests of its disk, which is all that it takes. A bare prototype with one journal for the machine had needed half the CPU of one with direct writes.
An earlier trial ([syncs.md](syncs.md)) had no answer to a frozen daemon, or to a replica's data being in two places. This one was built whole, in the product, to find out what it gains there.

## The design

It is in `experiments/journal`, and `wire.patch` there puts it in the product.

- The host is the writer. A replica sends each small frame over a Unix socket, and is answered when a batch is durable. With no answer in 80 ms it writes its own log.
- The replica keeps those frames in memory, and writes them to its own log in one go: every two seconds, and before a fence's answer, a cut, a reseed or a new segment. They land on zeros that the file has already, so a full disk can't stop that.
- A file beside the log names the journal, and a stream that is new each time. A start asks the host for that stream's bytes, or reads the journal itself, and takes only what continues its log. A journal that is missing, replaced or damaged is damage.
- Two files take turns. Before one is written over, whatever begins in it and has had no checkpoint is copied forward. So the writer never waits for a replica, even a dead one.
- Replicas use it only while their host has 1,200 small appends a second, and never two of one shard.

Shared memory in place of sockets would save about 30 µs more for each append, by the profile. It was not built.

It passed 3,000 seeds of the simulation, a third of them with journals, and tests of its own with kills, freezes, power losses and flipped bytes. Of five mutants those tests catch all, and 900 seeds catch three.
It has had no real power cut, and a replica that is stopped cleanly makes no last checkpoint.

## What it gains

`experiments/writecost` on machines of 8 cores, on top of ticks, runs in turn. For this the lab's four hosts were made to share one journal, as a real machine's replicas would. The machines' speed drifted by a fifth.

| Shards; writes a second | | All CPU for a write, µs | Disk requests for a write | Median ms |
| --- | --- | --- | --- | --- |
| 225; 25,000 | own logs | 241, 256, 256 | 1.4 to 1.6 | 51 to 105 |
| | journal | 246, 261, 275 | 0.6 to 1.0 | 54 to 99 |
| 112; 12,400 | own logs | 401, 406, 437 | 2.3 to 2.8 | 14 to 27 |
| | journal | 390, 413, 417 | 0.5 | 17 to 18 |
| the same, settled for 10 s or more | own logs | 340, 368, 378 | 2.6 | 15; p99 40 to 123 |
| | journal | 371, 400, 409 | 0.2 | 14 to 16; p99 29 to 38 |
| 112; 2,000 | own logs | 1,402, 1,421, 1,551 | 8.1 | 1.2 to 1.4 |
| | journal | 1,439, 1,531, 1,595 | 1.2 | 3.1 to 3.2 |

The CPU is the same or more. A direct append is one system call and one wake-up, and so is an append to the journal. What the kernel saves on the device, about 20 µs a write, the host spends on sockets.
The prototype's gain had come from a replica that did little else.

With a journal for each of four hosts, and the runtime's poller and timers in its loop, the writer took 46 to 70 µs a write. One journal, one thread that blocks, and a batch every 2 ms brought that to about 30.

## The decision

**Each replica keeps its own log.** The journal buys a third to a tenth of the disk's requests and a shorter tail. It costs 2 ms at middling rates, a sync in each fence, 1,500 lines, and a data directory
that is no longer whole by itself. It is the design to return to for disks that are sold by the operation, where that trade is different. That case was not measured.
