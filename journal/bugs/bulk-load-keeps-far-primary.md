# A primary on slow links is not moved while it takes a bulk load

This has [since been fixed](../bulk-pacing.md#slow-links-or-full-ones).

## Found by

An outside check of the core, by a model, as a lead.

## How it showed

Two clients inserted batches of 10 MB, and the primary's links were given 150 ms each way. After 30 s it had not been moved, and was reported as `slow`. With batches of one row it was moved after 5 s.

## Cause

By the code, commits that take over eight times what the primary's disk and links explain are put down to load, which would follow the primary (`notSlow`, in fault/sickness_faults.go). A batch takes many round trips.
A primary that is over 4 MB ahead of its write quorum is [not moved for its links](bulk-load-moves-sound-primary.md) at all.

## Why it stayed

No fix was tried. The plain one is to move a primary whose own links are slow, however long its commits take. But a bulk load that fills a thin link's queue gives the same measurements:
long round trips from the primary, and short ones between its idle followers. There the primary would be moved once a minute for nothing, and each move would end the load's transactions.

## Test

cases/fixed/bulk-load-keeps-far-primary.
