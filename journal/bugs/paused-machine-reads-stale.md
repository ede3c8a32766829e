# A primary whose virtual machine was paused gave an old answer

## Found by

It was a known limit of [the lease](deposed-primary-reads-stale.md). A model wrote the case, which sets a paused process's clocks back.

## How it showed

A primary was paused and cut off for 8 s, and the next one acknowledged an update. The old one resumed with no clock advanced, and a session that was open on it read the old value.

## Cause

The primary answers reads under a lease, which it times by its own clocks.

## Fix

**None that keeps the lease is possible.** Take two histories in which a read reaches the primary 0.1 s into its lease, by all of its clocks, with no message from another replica since. In one, nothing has happened. In the other, the machine was paused for a minute and another primary has taken writes.
The primary can't tell them apart. So it either answers in both, or hears from a write quorum after every request and before its answer.

So it now hears from one. The port gives each request, as it arrives, the number of the next confirmation, and holds its answers until that has succeeded. No clock is involved.
Any later term fenced a member of every write quorum before it committed, so a yes from a proven quorum shows that no other primary had acknowledged a write when the request came.

A first attempt was undone. It confirmed through the followers' fetches, once for each part of an answer and after the server's work, and reads during [a bulk load](bulk-load-holds-reads.md) took 2.9 and 7.1 s. This one differs in three ways:

- The primary asks its followers itself, with the question of rule 2, which a follower of 0.2 answers too. That takes the lane for small messages, and waits for no disk. It turns to the fetches after 25 ms, so a primary that can't open connections still answers.
  An outside check by a model found that every statement then took 30 to 45 ms, so it turns to them at once if its last questions went unanswered.
- A confirmation begins with the request, so it runs beside a commit's own round trip.
- A long answer, a COPY's data and a stream need no further one.

simdb already confirmed each read. The lease stays, for primaries of 0.2 and for what is sent long after its request.

At first a login was confirmed too. The case of a rewind that hangs then failed, since it logs in just after freezing the followers. A login now needs only the lease, unless its answer has a value, such as a login trigger's notice.
So a paused primary can admit a client by a password that has since been changed, and then answers it nothing.

## Cost

These are medians of two runs each, with one client on three cores of a machine with a load of about 300.

| Followers | A read, ms: before, and after | One update | A transaction of five updates |
| --- | --- | --- | --- |
| on loopback | 0.18 to 0.23, and 1.0 to 1.1 | 2.3 to 2.9, and 2.6 to 2.7 | 4.4 to 6.2, and 9.3 to 11.5 |
| 8 ms away | 0.20 to 0.21, and 10.6 to 11.1 | 11.9 to 12.3, and 12.3 to 13.4 | 18, and 88 to 95 |

A transaction holds its row locks for all those round trips. A request that comes during a confirmation waits for the rest of that too. Reads stop as soon as the write quorum is out of reach, and no longer 0.95 s later.

## Test

`TestPrimaryAnswersNoRequestOnItsLeaseAlone`, and the three in `internal/guard/termcheck_test.go`. The case that first showed it passed, and was removed.
