# A mistake in a new group's settings kept its shards down after it was corrected

## Found by

An outside check of the operator's tools, by a model.

## How it showed

A new group declared `work_memm`. Its shard never started, and an `apply` of the corrected file changed nothing.

## Cause

A bootstrap brought the declaration with its sync. Once one replica had been seeded, later attempts only copied from it and sent it no sync, so its server kept the mistake and no copy could be made.

## Fix

While a shard has no record, the fence brings the declaration too. Other fences do not, since they must not wait for a file to be written.

## Cost

None.

## Test

`TestDeclaredSettings` in cmd/cellmend-postgres.
