# Keys hashed to PostgreSQL shards

## Found by

Outside checks of the clients and the operator's tools, by models.

## How it showed

With both engines in the first file, a share of the keys could never be stored.

## Cause

Every shard of the first apply got a slot.

## Fix

Only shards of other engines get slots, in the first apply that makes any (plan/roster.go).

## Cost

A fleet that 0.2 divided this way keeps its division, since changing it would move the keys that were stored. Its keys can name their shard.

## Test

`TestOnlyShardsThatServeKeysOwnThem` in internal/plan.
