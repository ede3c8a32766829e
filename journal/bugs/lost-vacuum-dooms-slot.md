# A rewrite of the catalog that never committed cost a slot

## Found by

An outside check of PostgreSQL's clients, by a model. Only the fault's name was kept, so it was reproduced from the code.

## How it showed

With the mapping file of an unfinished `VACUUM FULL` on the primary, a failover left the slot invalid.

## Cause

The server writes such a file before its WAL, and does not flush that. The primary listed the file as one that the slot needs, though no follower would ever get it.

## Fix

The primary flushes its WAL before it lists a new file, and leaves out those of aborted transactions, which decoding passes over.

## Cost

One more query at each publication, while there are such files.

## Test

`TestMappingOfARewriteThatNeverCommittedCostsNoSlot`. It writes the file itself, and does not crash a real `VACUUM FULL`.
