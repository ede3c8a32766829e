# One PostgreSQL replica's foreign WAL made the others call themselves damaged

## Found by

An outside check, by a model, after public reports about another failover tool.

## How it showed

A former primary came back on an old disk, and PostgreSQL was started on it by hand. Or a standby was given another shard's directory. The sound replicas then reported damaged disks, and the shard stayed down.

## Cause

The guard took into its log whatever it found in `pg_wal`, and opened any ledger. That replica then asked for entries from a position that was no record's end in the true log, and the reader took the failed read for its own damage.

## Fix

- A read that fails is damage only if the log also fails from a boundary that it shows itself. Otherwise the asker is told that it needs a copy.
- A former primary whose `postmaster.opts` is not a guard's adds nothing to its log, and its data is replaced.
- The ledger names its fleet and shard, and another shard's counts as damaged. An older ledger is given the name when it is first opened.
- The first records that a log takes after it was opened or cut must point back to its last one.

## Cost

Starting PostgreSQL by hand on a stopped primary's data costs that replica a base backup. A run in single-user mode leaves no such trace, and is caught only where the logs differ.

## Test

`TestReadFromWithinARecordAsksForACopyAndOnlyOwnDamageIsReported`, `TestWALOfAServerThatWasStartedByHandNeverEntersTheLog`, `TestAnotherShardsLogIsNotTakenUp` and `TestLogThatWasCutWithinARecordAsksForACopy`.
