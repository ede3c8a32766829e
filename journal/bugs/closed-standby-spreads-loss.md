# A standby that took no sessions gave a copy of its damaged files

## Found by

An outside check of the [checks for damage](damaged-standby-is-promoted.md), by a model.

## How it showed

A standby came back with a table's file cut short, while a transaction with over 64 savepoints kept it closed. The other follower was reseeded from it, and it was later reseeded from that one.
Both had 226 of 10,000 rows, and the shard was shown as healthy.

## Cause

A short file counted as damage only once the catalog had named it, and a closed server can't be asked. [Letting closed standbys give copies](savepoints-keep-shard-down.md) had opened the way.

## Fix

While a server is closed, what is wrong with its files counts as damage unconfirmed. No replica gives a copy while any such finding is unsettled, whatever keeps its catalog from answering.

## Cost

A closed standby can be reseeded for a short file that no table needed.

## Test

`TestAClosedStandbyWithAShortFileIsDamagedAndGivesNoCopy` in internal/postgres.
