# A transaction inside a procedure escaped the gateway's bound

## Found by

A model, from a limit in the manual.

## How it showed

A procedure on a standby slept for 13 s while replay was stopped, committed, and read a balance that had been overwritten 10 s before. The bound was 5 s.

## Cause

The port judged the standby as a request came, and where an answer showed a new transaction. No answer shows one that a procedure begins. Judging only at those two moments also missed a standby that fell behind and caught up in between.

## Fix

While a request is unanswered, rounds judge the standby every 200 ms, each by how far it had replayed at the round before, so they leave no gap. An answer that may come from a later transaction is passed on only if every round since the request has passed.

The tag `CALL` or `DO` comes after the rows and notices, so the port looks for those words at the start of a statement instead. It does not parse strings, and so can find too many.
Judging every answer would need no text, but would end a long `pg_dump` or report that began in time.

## Cost

A `CALL` or `DO` outside a transaction block is ended if the standby passes the bound while it runs, even if it never commits. Its answer waits for a second round trip.
With [the names of shards](gateway-restores-into-wrong-database.md), it added 941 lines and removed 331, tests and cases included.

## Test

`TestGateway/stale_standby`, `TestAProcedureIsFoundWhereverAStatementMayBegin` and `TestALapseInALongRequestCountsOnlyAgainstItsLaterTransactions`.
