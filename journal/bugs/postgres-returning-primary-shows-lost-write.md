# A returning primary committed its dead tail

## Found by

An outside check, by a model.

## How it showed

A primary died with a commit that no follower had. It returned while its successor had a bulk load on slow links, and its readers saw that row until it was rewound.

## Cause

While a primary times its links, it answers with bare heartbeats, and it did so even to a log that it contradicted. The follower took any answer that did not say "diverged" for agreement, and applied the commit index to its own tail.

## Fix

A follower commits, and notes a horizon, only on evidence that its log is a prefix of its primary's: the log ends in that primary's term, or this stream has been sent entries that continue it.
The rule is `agrees`, in `guard/follower/agreement.go`. It needs nothing new of the primary, so it holds under an older one too, and under a feeder. A primary also always tells a log that it contradicts.

## Cost

A follower commits nothing more in a new term until its first entries arrive. Not measured.

## Test

`TestAReturningPrimaryNeverCommitsItsDeadTail`, which also passes with the follower's half of the fix alone. The simulation now checks, in every run, that each entry which a follower commits was acknowledged by a primary.
`TestAPrimaryThatReturnsDuringABulkLoadCommitsNoDeadTail` fails that check without the fix.
