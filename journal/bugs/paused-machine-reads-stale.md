# A primary whose virtual machine was paused can give an old answer

## Found by

It was a known limit of [the lease](deposed-primary-reads-stale.md). A model wrote the case, which sets a paused process's clocks back.

## How it showed

A primary was paused and cut off for 8 s, and the next one acknowledged an update. The old one resumed with no clock advanced, and a session that was open on it read the old value.

## Cause

The primary answers reads under a lease, which it times by its own clocks.

## Fix

**None that keeps the lease is possible.** Take two histories in which a read reaches the primary 0.1 s into its lease, by all of its clocks, with no message from another replica since. In one, nothing has happened. In the other, the machine was paused for a minute and another primary has taken writes.
The primary can't tell them apart. So it either answers in both, or hears from a write quorum after every request and before its answer.

That was tried: each answer waited for a confirmation of its own. The case passed, and the change was undone for what it did to every shard. These are medians of two runs each, with one client on a busy machine.

| Followers | A read, ms: with the lease, and without | A transaction of five updates, ms |
| --- | --- | --- |
| on loopback | 0.12 to 0.25, and 0.7 to 1.4 | 6 to 10, and 14 to 16 |
| 8 ms away | 0.12 to 0.20, and 10 to 11 | 19 to 23, and 93 to 106 |

A transaction holds its row locks for all those round trips. The confirmations also share the links with the log, and reads during [a bulk load](bulk-load-holds-reads.md) took 2.9 and 7.1 s again.

## Cost

For up to 1.35 s after such a machine resumes, a client that still reaches it can read old rows. No write is acknowledged there. A hypervisor that advances the guest's wall clock as it resumes ends the lease.

## Test

The case `paused-machine-reads-stale`, which is expected to fail. In its control the clocks run on.
