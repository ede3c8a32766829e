# A standby that had lost a prepared transaction's file was promoted

## Found by

An outside check of the [checks for damage](damaged-standby-is-promoted.md), by a model.

## How it showed

A standby lost a file in `pg_twophase` and restarted. It was shown as healthy and took over, and `COMMIT PREPARED` found no such transaction.

## Cause

Those files were not among the ones that the log says must exist. Replay begins after the `PREPARE`, so nothing brought it back.

## Fix

A `PREPARE` before the last checkpoint now requires its file, until the log has its commit or rollback. Where that record names the transaction depends on the
server's version, so each number in its tail is taken for one. A chance match can only leave a file unwatched.

## Cost

An old primary whose lost tail finished such a transaction is copied afresh, not rewound.

## Test

`TestAPreparedTransactionsFileIsMissedOnlyWhileItIsNeeded` in internal/postgres, on 15 and 18.
