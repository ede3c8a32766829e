# A standby that followed a deposed primary passed for current

## Found by

An outside check of PostgreSQL's clients, by a model. Only its name for the bug was kept, so this is what reading the code found.

## How it showed

A follower that is in no write quorum, such as one in the primary's own cell, went on hearing from a primary that had lost the others. It took each answer as proof that it had every commit,
so it could serve the gateway's readers past `--max-staleness`, and admit clients by old rules. With a `failover-after` of a minute, that lasted a minute. It was shown on simulated guards.

## Cause

A primary told its followers that it was cut off only after its whole `failover-after`. It can be deposed at once, for a refused connection or by an operator.

## Fix

It tells them so whenever its read lease has run out. [No later term is committed](deposed-primary-reads-stale.md) before that.

## Cost

None was measured. While a primary can't answer reads for want of a lease, its standbys count as falling behind.

## Test

`TestAFollowerTakesNoHorizonFromAPrimaryWhoseLeaseHasRunOut`.
