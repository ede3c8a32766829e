# A planned move dropped what ALTER SYSTEM had set

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

`lock_timeout` was set on the primary, and was 0 after a switchover.

## Cause

`postgresql.auto.conf` is not in the WAL, and nothing compared it with the next primary's.

## Fix

An operator's move is refused while the primary has a value that its successor lacks, unless `cellmend.expendable` lists the name. Values are compared, by their digests, since a copy gives every replica the name with an older value.

Carrying the settings along was not done: 0.2 promises that `ALTER SYSTEM` changes one replica, and machines of different sizes rely on that.

At first that also stopped the roll that turns archiving on, if one replica had been missed. That replica has an alert of its own, and no WAL is lost, so the settings of archiving are not compared with one that does not archive.

## Cost

Settings that are meant to differ must be listed once. A failover does not wait for them, and a successor that runs 0.2 is not compared.

## Test

`TestNoPlannedMoveLeavesUnloggedTablesOrSettingsBehindUnlessTheyAreGivenUp`.
