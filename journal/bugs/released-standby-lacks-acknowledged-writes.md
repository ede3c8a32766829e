# A released standby lacked writes that it had acknowledged

## Found by

The manual listed it as a limit.

## How it showed

A shard with no primary could not be handed back whole: a standby's directory had only what its server had been fed.

## Cause

The rest of its log stayed behind in the replica's directory.

## Fix

`release` writes the log into `pg_wal`, and prints its term and end, so that the furthest standby can be promoted.
Patroni with its old state can still promote a standby over the released primary, which nothing in the data directory prevents.

## Test

`TestAReleasedStandbyHasAllThatItsReplicaAcknowledged`.
