# A standby that a long transaction kept closed could give no copy

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

A server restarted while a transaction with over 64 subtransactions was open. It took no session, and was reported as `lagging`. When a term change needed a whole copy from it, the shard stayed down.

## Cause

PostgreSQL opens a standby only once it knows every running transaction, and the primary's list leaves out subtransactions past the 64th. A copy needed a session, and only a new primary could end the wait.

## Fix

The guard tells this state: the server has all the WAL that its data may reflect, waits for more, and still says that it is starting. It then raises an alert that names the cause, and gives a copy by reading the files as a base backup would.

## Cost

The standby still takes no readers until the transaction ends, as a plain one would. A copy from it does not verify the pages' checksums, though it keeps them.

## Test

`TestStandbyThatALongTransactionKeepsClosedSaysSoAndGivesACopy`.
