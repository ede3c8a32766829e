# The log over distance

A follower had one fetch under way, of at most 1 MiB. At a round trip of 60 ms that was 12 MB a second on any link, and at 140 ms with 1% loss, 2.
The same rule made a commit wait one and a half round trips, since an entry had to wait for the next fetch to arrive. And each replica of a far site took its own copy of the log.

## Options

| Design | Verdict |
| --- | --- |
| Larger batches | Not built. The link idles for a round trip after each, the disk and the link take turns, and commits gain nothing. |
| The primary pushes on a stream | Not built. The transport, the lab's faults and the simulation are all built on calls. |
| Requests that read ahead, beside the acknowledging fetch | Not built. Acknowledgements would have had to overlap too, which is four messages for each batch. |
| **Several of the same fetches at once** | Each is still an acknowledgement, and a lone one behaves as before. Only the primary's choice of what to send changes. |

The follower can't name the positions ahead, since entries have no fixed size. So the primary keeps a cursor, and the stamps that already numbered its answers give their order.
Those stamps guard against a primary that is reverted with its memory, and overlap opened two holes in that. A follower could take an answer from before the revert, and then one from after it with the next number.
And 32 held fetches could carry the numbers past the 8 that were remembered. Each answer now names the nonce before it, and 64 are kept. [docs/protocol.md](../docs/protocol.md#several-fetches-at-once) has the argument.

Depth follows the shortest round trip of the last 2 s, and not the usual one. A full machine has long round trips too, and must not be sent more messages for that.

## What each change gains

The lab's delay holds calls inside a process, so it shows nothing of TCP, and this kernel has no netem. `experiments/longlink` delays, limits and drops real packets, and `cases/slow/postgres-far-log` uses it.
The first pipeline filled a simulated link. On real packets, at 140 ms with 1% loss, it moved 2.4 MB a second, which was no gain at all.

| Step, at 140 ms, 400 Mbit/s and 1% loss; one run each on three crowded cores | MB a second |
| --- | --- |
| Up to 32 fetches on 8 connections, with 0.6 s of data under way | 2.4 |
| 1.5 s under way, and each connection's receive window opened to 4 MiB at once | 20 |

I changed those two together, and did not separate them. My reading is that the window took a lost packet's delay for a full link, so BBR was given little, and measured the link as that little.
`SO_RCVBUF` is capped by `rmem_max` and ends the kernel's tuning, so the window is opened by raising `SO_RCVLOWAT` for an instant.
The guard also asks for BBR on links of over 5 ms. It is this kernel's default, so that is not measured.

These are three runs of each build in turn, on five quiet cores:

| Link | Before, MB a second | After | Share of the link |
| --- | --- | --- | --- |
| 60 ms, 400 Mbit/s | 11.9; 12.0; 11.8 | 43.8; 47.6; 47.5 | 0.91; 0.99; 0.98 |
| 140 ms, 200 Mbit/s, 1% lost each way | 2.1; 1.8; 1.8 | 11.1; 23.5; 16.9 | 0.46; 0.97; 0.70 |

With loss, the window takes about 6 s of a 20 s run to open, and answers are taken in order, so the unluckiest connection holds up the rest.
The follower's guard had at most 129 to 159 MB, where it had 63 to 73. The primary's had 114 to 141, where it had 108 to 118.

Small fetches overlap too. Sixteen clients that insert single rows, with 20 ms between cells, went from 402 a second to 620, where plain PostgreSQL has 697.

Large frames now share buffers, and take one system call for 256 KiB where TLS made sixteen. That was not timed alone.

## A fetcher that left too soon

A pipeline shrinks when a fetcher takes its batch and does not fetch again. But the next fetch is the acknowledgement, and the other fetches may all be held at the primary. The commit then waited for a spare, or for a heartbeat.
No test or seed noticed, since nothing was wrong but the time, and I put my own slow runs down to neighbours. On a quiet machine a lone client had 85 commits a second where it had had 185.
Now such a fetcher sends one more fetch, which the primary answers at once. `TestAPipelineThatShrinksStillAcknowledgesAtOnce` failed without that.

## One stream for a site

| Who chooses the feeder | Verdict |
| --- | --- |
| The record, or the spec | A change would need the global store. |
| The site's agents | A site has several cells, and no store in common. A follower's source would become something to repair. |
| The replicas, by rank | They don't know each other, since observers are in no record. |
| **The primary** | It already knows who fetches, how far each is, and who is overdue. |

Only the last was built. A fed replica keeps its fetch at the primary, as a heartbeat. So confirmation, divergence, the detector and the agents needed no change, and the price is a small call across the link every 0.4 s.
The rule has no state of its own: a follower that is about to be sent entries is given any neighbour that has been sent as much. In the guard's test, 4 MiB reach three replicas with under 5% more than that crossing.

The mutant that lets a feeder ignore its neighbour's term was caught by none of 1,000 seeds, and at first by no test either: a feeder's own change of term refuses the request that it holds. It takes a request that is on its way just then, which a scripted test now has.

## What the lag means

| Lag in | Meaning | While the primary can't be reached |
| --- | --- | --- |
| bytes | the log that the replica lacks. On simdb and MySQL it is estimated from the size of recent entries | it stays as last known |
| seconds | how long ago the replica was last known to have all of the log | it grows |

Both go by what the replica last heard from the primary, so they can be off by a heartbeat, 0.6 s, either way. A lag of zero does not mean that nothing would be lost.
A replica that restarts counts both from when it next hears its primary.
