# A MySQL recovery stopped at a `CREATE TABLE ... SELECT`

Found by an outside check, by a model.

## How it showed

The documented `mysqlbinlog` command ended with error 1766 at a `CREATE TABLE ... SELECT` that had found no row. None of 100 later rows was recovered.

## Cause

Such a statement is logged within a transaction. `mysqlbinlog` prints a `SET` for each event that has `explicit_defaults_for_timestamp`, and a server refuses that within a transaction.
[An earlier fix](mysql-rebuild-promotes-a-timestamp.md) added the value to each build of a table with no rows. MySQL adds it itself if the table has a `TIMESTAMP`, so 92c9a090 stopped there too.

## Fix

A reader gets the value at the transaction's `BEGIN`, and on no later event. That also cures logs that are already written. Followers get what they got before.
The first try only stopped adding the value. It passed the case, but not the same with a `TIMESTAMP` column, and was dropped.
The second knew the statement by the end of its text, and a tester, a model, found that a table's options come after that. It now goes by the `BEGIN`.
The check at the commit had the same mistake, so a table with options was acknowledged though followers would misread it, and they took copies. That is fixed too.

## Test

`TestAConsumerCanReplayACreateSelect`, a row of `TestAnAlterThatFollowersWouldRunDifferentlyNeverReachesTheLog`, the case of this name, and the two cases `*create-select-with-options*`.

## Cost

A reader gets such a transaction uncompressed.
