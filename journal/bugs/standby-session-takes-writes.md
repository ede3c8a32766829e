# A session that was opened for a standby could write

## Found by

An outside check of the gateway, by a model.

## How it showed

After a switchover, a `DELETE` that was sent to `SHARD_standby` removed rows on the new primary.

## Cause

A server keeps its sessions when it is promoted.

## Fix

A promotion ends the standby's sessions and their backends first.

## Cost

Readers must connect again after a promotion.

## Test

`TestGateway/promoted_standby`.
