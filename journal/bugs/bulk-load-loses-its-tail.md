# The Redis gateway refuses the tail of a pipeline that takes longer than its timeout (open)

## Found by

An outside check of [an earlier fix](gateway-writes-after-its-timeout.md), by a model.

## How it showed

Of 200,000 writes in one `redis-cli --pipe`, to a shard with syncs of 100 ms, the last 7 to 10% failed. The answers were true. Version 0.2 loaded all of them.

## Cause

A command's timeout runs from when the connection's latest bytes arrived, so all that lies in the socket's buffer has 10 s in all.

## Why it stays

The check proposed to run the timeout from the last reply. But go-redis, as the manual sets it up, gives a whole pipeline one deadline, and the gateway can't tell it from `redis-cli`.
It would again start writes after such a client had given up, which is the worse bug.

Two more ways were considered, and not built.

- Keeping the socket's buffer small, so that nothing is received long before it can start. The rest would wait in the client's kernel, which goes on sending after go-redis has begun its wait, so more pipelines would start writes late.
- Going on past the timeout while the client is still connected. A write could then start an instant before its client gives up, and land after the one that it sends next.

## Test

cases/open/bulk-load-loses-its-tail, which is expected to fail.
