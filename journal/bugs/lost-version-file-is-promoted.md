# A replica whose database refused every login was healthy, and could lead

## Found by

An outside check of PostgreSQL's data, by a model.

## How it showed

A standby lost a database's `PG_VERSION`, or had its `pg_filenode.map` emptied. It took over, and no client could use that database.

## Cause

The census checked only that a database's directory and map existed, and dropped a failed login with no alert.

## Fix

Each look reads every database's `PG_VERSION`, and checks the sum of each `pg_filenode.map`. A database that refuses the guard's logins for another cause, such as a missing locale, raises an alert.
That is no damage, since a copy would not cure it, and such a replica can still lead.

## Test

`TestStandbyWhoseDatabaseCanTakeNoLoginIsDamaged` and `TestDatabaseThatRefusesEveryLoginIsReported`.
