# The write path: timers, ticks and allocation

**The goal was a third of version 0.2's CPU for each write. These changes, with the [direct log](direct-log.md), reached 0.70 on eight cores, and 0.52 on ten.** On ten, 0.2 is not
saved by a full machine's larger batches; [another entry](figures-0.4.md#cost) has those runs. This entry
says what each gained, and what the rest of the distance is made of.

## Method

`experiments/writecost` on virtual machines of 8 AMD EPYC cores: 112 shards and 373 replica processes on seven cores, and one client on the eighth. That is one machine's
share of the full fleet on 32. It counts the replicas, the stores, agents and hosts, kernel workers and the disk's interrupts. The builds ran in turn, three times over.

The machines had neighbours, and **the same build moved by 15% from run to run**. The stores and agents do the same work in every build, so the replicas' time
divided by theirs is a steadier figure, and is given as "ratio".

## Each step, on top of the one before

At 12,400 writes a second. Microseconds for each write: the median of six measurements, and their range.

| Step | In all | Replicas | Ratio | Switches | Median write, ms |
| --- | --- | --- | --- | --- | --- |
| version 0.2 | 496 (475 to 508) | 433 | 11.6 | 10.4 | 4 to 12 |
| one alarm for all timers | 497 (459 to 533) | 428 | 10.9 | 9.6 | 3 to 13 |
| direct, asynchronous log writes | 392 (375 to 427) | 303 | 7.2 | 3.7 | 6 to 45 |
| ticks of 12 ms | 373 (328 to 394) | 287 | 6.5 | 3.2 | 11 to 36 |
| messages, buffers and timers used again | 364 (320 to 402) | 275 | 6.5 | 3.2 | 11 to 16 |
| flushes and the witness with no coroutine | 373 (332 to 427) | 284 | 6.2 | 3.3 | 11 to 23, and 212 once |
| ticks of 14 ms, kept to when late; a smaller heap | 346 (316 to 375) | 256 | 5.7 | 3.0 | 13 to 16 |

At 1,344 writes a second, where no tick runs, and idle. Medians of three.

| Step | In all | Replicas | Ratio | Switches | Idle: a replica's µs a second | Its wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| version 0.2 | 2,660 | 1,766 | 3.6 | 23.7 | 1,589 | 21 |
| one alarm | 2,697 | 1,726 | 3.2 | 19.1 | 1,392 | 13 |
| direct log | 2,203 | 1,248 | 2.3 | 10.4 | 1,302 | 12 |
| used again | 1,852 | 1,044 | 2.3 | 10.4 | 1,230 | 11 |
| all | 2,257 | 1,204 | 2.2 | 10.6 | 1,196 | 11 |

Of the total, 40 µs at the full rate and 500 at the low one are the fifteen store members and eight agents. A real fleet has those once, and not on each machine.

**Version 0.2's figure flatters it.** It had filled the seven cores, and a full machine makes larger batches by itself. So ticks look like a gain of a tenth,
though they cut the batches from one for each write to about one for three. What they buy is a machine that is 60% busy where it was 90%.
With the drill's four clients for each shard on the same eight cores, the build before the last row collapsed to 7,800 writes a second, and the last carried 12,400.
That is one run of each, and the drill's clients were made cheaper in between: workers that stay, and one deadline for each millisecond's requests.
Under load that the fleet carries they now take 62 to 73 µs for each write.

## One alarm

Each write set and stopped about five of the runtime's timers. The runtime's monitor thread sleeps until the earliest timer that it saw, so it woke
for deadlines that no longer stood. Now a scheduler keeps its timers in a heap, behind one `timerfd`. An [earlier try](write-cost.md) at this gained
nothing, and by itself this one gains little either: while the log used ordinary system calls, those woke the monitor anyway. The two only pay together.

## Ticks

A batch costs five wake-ups, two syncs and three messages, and one more request in it about a tenth of that.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When does a machine tick? | its CPU use; each shard's own evidence that gathering pays; the count of busy primaries | The count. The other two lost by argument. Going by CPU use, a few closed-loop clients would be throttled until the machine was idle enough, and an unrelated program would slow every write. A shard can't tell closed-loop callers from open ones, since they trickle in from the other shards. |
| Who counts? | the host; the replicas, in a shared page | The replicas. No process has to be alive for it, and it decides only when work is done. |
| How is a socket kept from waking its process? | an epoll set of the port's own; `SO_RCVLOWAT` | The second needs no system call while ticks go on, and undoes itself when a read has to wait. |
| Does a late batch wait for the next tick? | | Yes. At first it went on at once, so a machine that fell behind gathered less. |
| How soon do ticks begin? | 1 to 1.5 s; a quarter of a second | With the first, the load's first second filled the machine, and clients began to search for new primaries, which kept it full. |

One run each, with the drill's clients, on two machines. Replicas' µs for each write; median and p99 in ms.

| Variation | First machine | Second |
| --- | --- | --- |
| as shipped, before and after the others | 297; 17, 55 and 297; 17, 67 | 319; 22, 93 and 294; 397, 2,239 |
| no rests for the disk's queue during ticks | 290; 18, 55 | 319; 23, 116 |
| and each primary with a phase of its own | 309; 14, 84 | 289; 13, 89 |
| no rests, and `SCHED_BATCH` | 269; 15, 38 | 308; 20, 68 |

None is outside the noise. `SCHED_BATCH` may help writes, but a replica that preempts nobody would answer a repair later, so it was left.

The cost of ticks is latency: on a busy machine a write waits 7 ms on average, and a single closed-loop caller gets one answer a tick. A pipeline of 64 requests does not wait.

## Why the rest is hard

We expected the guard's logic or TLS to stand out once the wake-ups were fewer. Nothing did. Half of a replica's time is in user space, spread over
functions as small as `chansend` and `pidleget`. With 373 processes taking turns, every line of a process's own memory has left the caches by its next wake-up,
so its cost goes by the lines that it touches: about 100 µs for each wake-up.

| Tried | Replicas' µs at the full rate; at the low one | Kept |
| --- | --- | --- |
| nothing | 339, 334; 1,206, 1,333 | |
| the program's text in huge pages (`MADV_COLLAPSE`) | 327, 335; 1,373, 1,362 | no: shared lines were never the cold ones |
| and the heap too | 305, 297; 1,088, 1,125 | no: a second machine showed no gain. It adds 1.5 MB to a replica, and collapsing them all as a load began raised p99 to 600 to 900 ms |
| 50 allocations for each batch cut to about 15 | see above | yes, though the gain is within the noise. `mallocgc` went from 9.3% to 5.2% of the profile |
| `GOGC=50` | 270, 265 against 279, 275 | yes, for memory: it bounds the heap at 2 MB and not 4. In a process's first minute it costs 0.5 MB more, for the collector's own tables |

Prototypes with no recovery, sessions or failure detector, on the same machines. In all, µs for each write, at the full rate and at the low one; medians of three.

| Prototype | Full | Low |
| --- | --- | --- |
| goroutines and the runtime's poller, with no disk | 222 | 327 |
| one thread in raw `epoll`, with no disk | 181 | 268 |
| that, with direct asynchronous writes | 233 | 509 |
| and ticks of 14 ms | 163 (p99 41 ms) | 399 |
| one journal and one connection for each machine, with ticks of 1 ms | 140 (p99 22 ms) | 341 |
| the product, without its stores and agents | 300 | 1,710 |

So on these machines even the best prototype misses a p99 of 20 ms, and the product is 1.8 times the prototype of its own design. By the profile, a replica's time is:

| Share | For | What would remove it |
| --- | --- | --- |
| 20% | going to sleep and waking, three fifths of it in the Go runtime | one thread in raw `epoll`, which gained 18% in the prototype |
| 14% | TCP sends | one connection for each pair of machines |
| 11% | submitting the log's write | one journal for each machine |
| 7% | first touches of memory, as a young process's heap and data grow | time |
| about 12% | heartbeats, status requests and checks that an idle replica also makes | one heartbeat for each pair of machines |
| the rest | TLS, the guard, the port and the engine, with nothing above 5% | |

**One thread in raw `epoll` was not built.** A thread that blocks unknown to the runtime keeps its processor, so handshakes, listeners and file calls
would starve, or need a second processor and a monitor thread that never sleeps. It also needs the Redis port's slow paths rewritten so that none blocks.
**Shared connections were not built either.** Each needs more than tuning, and together they are where the remaining factor of two is.

At the low rate the distance is mostly heartbeats. Of an idle shard's 40 wake-ups a second, by count, 12 are heartbeats, 7 status requests, and the rest
checks of files, ports and certificates. Letting those share wake-ups would save about a third, and was left.
