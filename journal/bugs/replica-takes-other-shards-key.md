# A simdb replica took keys of other shards

## Found by

The manual, which admitted it.

## How it showed

A write at a replica's own port was acknowledged whatever its key. The gateway and the Go client then looked for that key in another shard.

## Cause

Only clients applied the rule that places keys.

## Fix

A replica refuses a key that names another shard. It can still be deleted, and read with `LOCALGET`.

**Still open:** a key that is placed by its hash. A replica's record has its slot, so it could refuse those too. But version 0.2's manual says that a replica takes any key, and
programs that probe one shard with a plain key would stop working. The case `replica-takes-other-shards-key` shows it.

## Cost

None was measured.

## Test

`TestAKeyThatNamesAnotherShardIsRefused`.
