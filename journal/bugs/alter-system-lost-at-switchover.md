# A planned move dropped what ALTER SYSTEM had set

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

`lock_timeout` was set on the primary, and was 0 after a switchover.

## Cause

`postgresql.auto.conf` is not in the WAL, and nothing compared it with the next primary's.

## Fix

An operator's move is refused while the primary has a value that its successor lacks, unless `cellmend.expendable` lists the name. Values are compared, by their digests, since a copy gives every replica the name with an older value.

A failover [carries what it can](failover-drops-alter-system.md). A planned move can wait, so it is exact. A member that lacks a setting is also taken out of the plan, since the planned successor may fail after the fence.

At first that also stopped the roll that turns archiving on, if one replica had been missed. That replica has an alert of its own, and no WAL is lost, so the settings of archiving are not compared with one that does not archive.

## Cost

Settings that are meant to differ must be listed once. A failover does not wait for them, and a successor that runs 0.2 is not compared.

## Test

`TestNoPlannedMoveLosesASettingOrAnUnloggedTableThatIsNotGivenUp`. The comparison has since gone, as [a successor takes the settings over](setting-made-as-move-fences.md).
