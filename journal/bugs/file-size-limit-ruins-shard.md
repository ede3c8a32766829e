# A limit on a file's size got sound simdb replicas called damaged

## Found by

An outside check of the clients, by a model.

## How it showed

The limit was lowered on a shard's running replicas for 3 s. Two or three marked themselves damaged, the shard stayed down, and a waiver lost up to 19 of 300 acknowledged writes.

## Cause

A direct write is a sync too, so any error that was not listed counted as a failed sync. The kernel gives `EFBIG` before it writes anything.

## Fix

That error, and `EPERM`, send the append the plain way, where a write's failure is told from a sync's. `EROFS` does not, since a failed sync can cause it.

## Cost

None.

## Test

`TestALimitOnAFilesSizeIsNoDamage` in internal/disk.
