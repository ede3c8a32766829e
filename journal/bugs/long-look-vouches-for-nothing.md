# With very many files, a promotion or a copy did not wait for the look at them

## Found by

A reading of the code, by a model, after a lead that a look of over 10 s would block rebuilds for ever.

## How it showed

In a test, a rebuild went on though its source had lost a file, while the look that would find that was still under way.

## Cause

The lead was wrong. Measuring a running server's files did not count as progress, so after 2.5 s the wait was given up, and what was known by then decided.

## Fix

It counts, for the measurement under way and the next, so that repeated looks can't keep a wait alive. A rebuild's login can't wait that long, and is let in after 5 s.
The login that ends a rebuild asks for a whole look, and the port holds its answer until then.

## Cost

A failover now waits for all of the standby's files to be measured, where it waited 2.5 s at most. That was not timed on a large database. A catalog that does not answer for 2.5 s still ends the wait.

## Test

`TestRebuildEndsOnlyWithAWholeLookAtItsSourcesFiles`, which feigns the long measurement.
