# Overload, and clients that don't read

Figures are single runs on 4 cores of a busy virtual machine. `experiments/overload` gave those for Go clients. "Slow disks" add 200 ms to each sync.

## Each bottleneck, in the order found

**1. The client's queue.** At twice capacity it grew until its oldest call had no time left, and it sent only the oldest. The shard applied
writes that nobody waited for any more.

| Option | Verdict |
| --- | --- |
| A shorter queue | Not built. It would refuse during a failover, when every call should wait. |
| Send the newest first | Not built. Calls on a shard keep their order. |
| Refuse while the oldest call is old | Not built. At ten times capacity, half a second of admissions is five seconds of work. |
| **Measure the queue's pace, and refuse what would wait too long** | The pace moves only with answers, so a shard that has stopped refuses nothing. |

A burst may use half of a call's time, since a long pipeline is no overload. A queue that has stood for 2 s may use a twentieth.
We first took an empty queue for the end of overload. Refusals emptied it, it grew again as a new burst, and the test saw writes of over 2 s.
With one client on slow disks, 5,000 writes a second offered gave 2,280, and 25,000 gave 2,110, at a median of under a second. Refusals took under 1 ms.

**2. Many clients, each within its own window.** Fifty of them filled the primary until writes timed out, were sent again, and
filled it further. So a primary declines by the same measure, and the client takes that as final. With that alone, 50 clients at three times capacity still got
2,900 of 3,500 writes a second, and 9,870 unknown outcomes, because the wait had moved into the sockets. A client's window now halves when
it is declined, which brings the excess back to where it can be refused. And while it is refusing, it drops calls that have been queued for a tenth of their time. Together those gave 3,800, and none unknown.

**3. Large values.** With 100 KB values and ten times capacity, nothing was acknowledged: the sockets held fifty calls, which was 12 s of work. The window
is now bounded in bytes too, by two of the primary's batches and the link's round trip.

**4. Refusing is work.** Three hundred connections that sent as fast as they could took a primary from 930,000 writes a second to under 30,000, while it refused 3 million.
Its one processor went round 300 runnable sessions before it heard a follower, and it was deposed as slow. Large batches now wait their turn, asleep, once 32,768 requests
are running, and a port declines 200,000 commands a second at most.

| Writes a second | 4 connections | 300, before | 300, after |
| --- | --- | --- | --- |
| primary | 1,060,000 | 10,000, and a failover | 990,000 |
| gateway | 520,000 | 290,000, of 440,000 with 4 | 450,000 |

## What is still slow

With 50 clients at ten times capacity on slow disks, 3,250 writes a second are acknowledged, but the median takes 2.2 s and p99 3.1 s. A write can wait in its client, behind its
connection's previous batch, and in the primary, and each is a round of most of a second there.

## Memory

A value's size is not known until it has been read, so no limit on commands bounds the replies. Closing whoever holds most would close
sound clients on a slow network, and making everyone wait would let stuck ones starve the rest. So there are two levels. Above the first, a connection with unread replies
gets no more, and one that has not moved for a second is closed. The room up to the second is left for those that keep up. A connection's reads start at two at a time, and grow while
values are small. Two hundred clients that each asked for 100 MiB and read nothing left a primary and a gateway at about 350 MB each.

## Delay that was multiplied

At 1,000 writes a second, 100 ms syncs gave a median write of 300 ms, because the primary rested for 100 ms after each ([disk-queue.md](disk-queue.md)). A sync and its
rest now take 100 ms together, and the median is 153 ms: a write waits for half of the sync before its own. Syncs of 3 to 50 ms are still followed by a longer rest.

With 400 ms on a primary's links it was 5.8 s, which was the first bottleneck again: a client has 1,024 writes unanswered at most, and each took over a second. The excess is now
refused, and such a primary is replaced if another would do better. The window can't grow yet, since version 0.1 takes a log entry with a larger one for damage.

## Finding a new primary

The client asks the cohort after 100 ms with no answer, down from 300, and on time rather than at its next tick. It keeps asking for a second after the last doubt. Ending at each answer
would cost a shard that is only slow three new questions for every request. Outages were 1.12 s for a frozen primary, and 306 ms with `failover-after: 200ms`.
