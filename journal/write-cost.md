# Trying to halve the CPU for each write

The two patches apply to commit 36a804e. [A later entry](write-path.md) goes on from here.

It was not halved: it is about 5% more than version 0.1 spends, and about 30% more at 10 writes a second for each shard or when idle. `experiments/cost/compare.sh` repeats the measurements. These are replicas' CPU time on 4 cores of a busy
virtual machine, on tmpfs, with 114 writes a second for each of 15 shards. The same build gave 280 to 450 µs as the machine's load changed, so builds were run side by side.

## Where it goes

At this rate a write is alone in its batch. It wakes the primary, then a follower, then the primary again, each with cold caches.

| Share | For |
| --- | --- |
| 18% | three TCP sends, each of which wakes a process |
| 18% | sleeping and waking in `epoll` |
| 10% | the runtime's monitor thread, which the log's system calls wake |
| 10% | writing the log and the witness, with the lab's record of unsynced data |
| 10% | TLS and socket reads |
| the rest | spread over the guard and the engine, with nothing above 2% |

On a real disk a write took 611 µs, with a quarter of it in `fdatasync`.

## What was tried, in order

| Change | Context switches for each write | CPU µs | Kept |
| --- | --- | --- | --- |
| version 0.1 | 8.0 | 279 | |
| with the guard's measurements of its own progress | 8.3 | 310 | |
| stopped timers wake nobody, and the Redis port's socket bypasses the runtime | 6.6 | 286 | yes |
| a near client holds calls until its last batch is answered (`client-gathers.patch`) | no change | 61 against 64, at 1,600 a second for each shard | no |
| a primary always rests 20 ms between syncs (`primary-gathers.patch`) | 5.1 against 7.4 | 257 against 440 | no: the median write goes from 0.5 to 30 ms |
| all timers share one `timerfd`, so that none wakes the monitor thread (now [in the product](write-path.md#one-alarm)) | 6.0 against 6.2 | 362 against 365; at 10 writes a second, 1,112 against 1,054 | no |

A trace showed the first: `epoll` kept timing out with nothing to do. The runtime leaves a stopped timer in its heap, and wakes when it would have been due. Each write
stopped a 5 ms deadline and a 25 ms hedge. We expected a quarter of the CPU from that, and got 8%.

Quicker detection came after the kept change. At 10 writes a second for each shard, side by side, version 0.1 took 773 µs, the build before it 777, and the build
after it 986. The likely cause is the 100 ms heartbeat that follows each write.

## The highest rate

Ninety shards on the 4 cores, one run each.

| Offered, thousands a second | 10 | 20 | 40 | 80 | 160 |
| --- | --- | --- | --- | --- | --- |
| version 0.1: CPU µs; p99 ms | 304; 37 | 160; 60 | 78; 44 | 40; 49 | 20; 75 |
| after the kept change | 299; 22 | 161; 46 | 81; 46 | 40; 56 | 19; 57 |
| with 20 ms rests | 211; 42 | 106; 43 | 54; 45 | 33; 52 | 19; 94 |

The cores are full from the first column on. The cost is for each batch, not each write, and a full machine makes larger batches by itself. So rests free the processors
at middling rates, and do not raise the highest. Latency on a full machine goes with its number of busy shards, and hardly with the rate.

## What is left

- Resting only while the machine is short of CPU would leave a third of it to the agents, with no cost to a calm fleet. It was not built.
- An asynchronous sync would spare the monitor thread ([syncs.md](syncs.md)), and direct writes part of the sync ([disk-queue.md](disk-queue.md)). Each is a new way of writing to disk, and needs real power cuts first.
