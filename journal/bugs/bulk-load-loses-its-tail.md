# The Redis gateway refused the tail of a pipeline that took longer than its timeout

## Found by

An outside check of [an earlier fix](gateway-writes-after-its-timeout.md), by a model.

## How it showed

Of 200,000 writes in one `redis-cli --pipe`, to a shard with syncs of 100 ms, the last 7 to 10% failed. The answers were true. Version 0.2 loaded all of them.

## Cause

A command's timeout ran from when the connection's latest bytes arrived, so all that lay in the socket's buffer had 10 s in all.

## Fix

A batch of at least 1,024 commands or 64 KiB that wholly succeeds starts the time again, unless the client has hung up (simdb/front/relay.go). The same load then had no failure in two runs, of 39 s each.

## Cost

A client that gives a whole bulk pipeline one deadline, as go-redis does, may now reach that and not get the last answers. The batch that is running then may still apply, as any write of unknown outcome may. No later one starts.

## What was not done

- Running the timeout from every reply. A few slow commands would again carry a write past its client's deadline.
- Keeping the socket's buffer small. The rest would wait in the client's kernel, which goes on sending after go-redis has begun its wait.

## Test

`TestABulkLoadsTimeRunsFromItsLatestProgressWhileItsClientStays` in internal/simdb/front.
