# An acknowledged `setval`, logical message or restore point was lost

## Found by

An outside check of `590aa022`, by a model that read the commit gate. A `DO` block with an exception handler set a sequence, under gated commits or `synchronous_commit = off`.
A `CALL` wrote a logical message and a restore point, with default settings. Each was answered, the primary was killed, and its successor lacked the record, in 5 runs of 5.

## Cause

The gate had two lists. Only records of the listed kinds counted as draws, and only answers with a value waited for those. A bare `DO` or `CALL` has no value.
The commit did not help, since a record in a subtransaction has no ID, and the `CALL` had no commit at all. `pg_surgery`'s `heap_force_kill` was lost in the same way, and was on neither list.

## Fix

Both lists are turned round. Every record is a draw unless `wal/harmless.go` knows that it takes effect only through a commit, or is upkeep. Every answer to a request waits for the draws.
Three things are known not to need that: the answer to a `BEGIN`, a login with no value, and a backup's files before its last message.

| Option | Verdict |
| --- | --- |
| Wait for draws only when the answer may acknowledge a commit | It leaves out a `CALL` inside a block, a rolled-back `setval`, and a `SELECT` with no rows. |
| Read where the backend's own last record is, from its memory | Not built. A plain `INSERT` would no longer pay for another session's `serial`. But it is one more read for each answer, which can wait behind that process, and it misses parallel workers. |
| **Every answer waits for every draw** | Chosen. |

## Cost

These are shares of a plain server's rate with 16 clients, by `cases/slow/postgres-throughput --round-trips 0 --no-gateway --seconds 3 --scale 8`, on eight cores and a tmpfs.
The builds ran in turn. The machine was quiet for the first two runs of the old build and the first of the new, and lost much of its time in the rest.

| Load | Before | After |
| --- | --- | --- |
| single inserts that draw from a sequence | 0.55; 0.56; 0.48 | 0.54; 0.47; 0.50 |
| five such inserts in a block | 0.43; 0.45; 0.36 | 0.37; 0.29; 0.31 |
| TPC-B, which has no sequence | 0.42; 0.43; 0.42 | 0.45; 0.21; 0.42 |

So a transaction of several such inserts is about a sixth slower.

Some upkeep now counts as a draw, since its records can't be told from a write's: a concurrent index build under `wal_compression`, and the vacuum of an extension's index that uses generic WAL.
Reads wait for the followers while one runs. That was not measured.

## What a tester then found

A model that had not written the fix made 36 random faults under load, and lost no row, `setval` or message. It did lose a `heap_force_kill` whose transaction had an ID and rolled back.
A table's page that has had an earlier change now counts as a draw, and so does a truncation. Under `wal_compression` such a page can't be told from one of a table that is being built, so that route stays open.

## Tests

`TestBareAnswerWaitsForWhateverItsRequestWrote` and `TestUpkeepMakesNoDraw`, and the cases `acknowledged-setval-is-lost` and `procedures-message-is-lost`.
Four older tests made a draw through the port with no follower, and expected a bare answer. Three now make theirs past the port. The fourth no longer asserts that such an answer comes.
