# A move dropped an archive that awaited its restart, and nothing said so

## Found by

An outside check of the operator's tools, by a model.

## How it showed

`archive_mode` was set on the primary alone, and a switchover was to give it its restart. The new primary archived nothing, with no alert.

## Cause

Such a move [is allowed](alter-system-lost-at-switchover.md) since the successor raises an alert, but that needs the mark of a primary which has archived.

## Fix

The primary's [note](failover-drops-alter-system.md) has the setting, so a successor raises an alert from that, until `archive_mode` is set there either way. Refusing the move would again stop the roll that turns archiving on.

## Test

`TestArchiveThatAwaitedARestartIsNotDroppedSilently`.
