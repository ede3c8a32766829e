# A simdb replica took keys of other shards

## Found by

The manual, which admitted it.

## How it showed

A write at a replica's own port was acknowledged whatever its key. The gateway and the Go client then looked for that key in another shard.

## Cause

Only clients applied the rule that places keys.

## Fix

A replica refuses a key that names another shard. It can still be deleted, and read with `LOCALGET`.

## Still open: a key that is placed by its hash

The case `replica-takes-other-shards-key` shows it.

**The attempt.** A primary compared each key's hash with the slot in its record, and refused another shard's, except in `DEL` and for a key that it held already. The case passed.
But a program that finds a shard's primary by writing one plain key to its replicas, as 0.2's manual allows, then reported a sound shard as down for good. It was not kept:
that manual sends real data through the gateway or the client, so those who follow it would lose such programs and gain nothing.

**Why no fix keeps them.** Such a program needs `SET k` at shard A's port to succeed whatever state the other shards are in, and to leave B's own `k` alone. Let `k` hash to B.
For the gateway to read that write, or to refuse the read, either A must tell B before it answers, or each read at B must ask every other shard. The first stops the program while B is down. The second stops all reads while any shard is.
Passing the write on to B is the first, and also joins keys that the program keeps apart.

## Cost

None was measured.

## Test

`TestAKeyThatNamesAnotherShardIsRefused`.
