# Damaged files were copied over sound ones

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

Two primaries died in turn, and the third replica lost a table's file. The failover gave the first a whole copy of the third, and the shard kept 112 of 20,000 rows.

## Cause

Damage only lowered a replica's rank. A term change still took it as the source of a copy, or as primary, and a rewind trusted any primary.

## Fix

A status has `damage`. A plan counts such a replica's log, and passes that on, but takes neither a primary nor a whole copy from it. The engine refuses both too,
as it does a rewind, after a fresh look at its files. A waiver can accept the damage if no replica has better.

## Cost

A shard whose only replicas that answer are damaged stays down. Each promotion and copy first measures the files, and waits up to 2.5 s for that.
In a lab on four cores and a tmpfs, the median pause of five switchovers went from 0.13 to 0.15 s with a new database, and from 0.15 to 0.24 s with 5,000 indexed tables.

## Test

`TestDamagedFilesAreNeitherCopiedNorPromotedNorReplacedUnasked` in internal/postgres, `TestDamagedFilesLeadOnlyAfterAWholeCopy` in internal/repair, and damage_test.go in internal/lab/sim.

## Wrong guesses

Calling the replica unready needs no new field, but it would stop acknowledging. Two damaged standbys would then stop writes, and a failover would wait for a copy that it does not need.
