# An untested version was adopted, and never served

## Found by

An outside check of the engine against PostgreSQL's source, by a model.

## How it showed

`adopt` stopped a server of 19's beta and moved its data, and the shard stayed down.

## Cause

The version had no upper bound.

## Fix

`inspect`, `adopt` and the making of a new cluster refuse anything but 15 to 18.

## Cost

Each new major version needs a new build.

## Test

`TestAdoptionRefusesUnloggedTablesAndUnknownVersionsAndNamesPlainText` and `TestNoClusterIsMadeWithProgramsOfAnUnknownVersion`.
