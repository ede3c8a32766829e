# The Redis gateway started a write long after its timeout

## Found by

An outside check of the clients, by a model.

## How it showed

A pipeline's write to a sound shard began after 20 s, behind reads of a shard that was down. Its client had left, and had since written a newer value.

## Cause

Each round of a batch had a whole timeout of its own.

## Fix

Commands get one deadline, counted from when the kernel received the connection's latest bytes. What has not started by then is refused.

## Cost

A command for a sound shard can be refused because earlier ones of its pipeline waited for another.

## Test

`TestNoCommandStartsAfterItsTimeout`.
