# Adoption emptied unlogged tables with no word

## Found by

An outside check of earlier reports, by a model.

## How it showed

An adopted primary had 0 of 1,000 rows, and its `serial` began again at 1.

## Cause

Every server starts as a standby, and recovery resets unlogged relations.

## Fix

`inspect` and `adopt` refuse a primary that has any, unless `--empty-unlogged` is given. A term change that keeps the primary keeps its server, and so its rows.
A move of the primary still empties them, since no other replica has them.

## Cost

An empty unlogged table blocks too.

## Test

`TestAdoptionRefusesUnloggedTablesAndUnknownVersionsAndNamesPlainText` and `TestPrimarysServerOutlastsMovesOfItsFollowers`.
