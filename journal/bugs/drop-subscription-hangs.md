# DROP SUBSCRIPTION waited for the guard for good

## The problem

After a `CREATE SUBSCRIPTION`, the guard locks the catalog of replication origins in one session, and changes the subscription's row in another. A `DROP SUBSCRIPTION` that came at once locked the row and waited for the first session, while the second waited for it.
The server saw no cycle. New logins then hung too.

## How it was known

A model ran PostgreSQL's own regression suite through the port, and its test `subscription` hung. A script then showed it in 3 of 3 runs, also on 0.3.

## Options

To have the first session wait for the row would show the server the cycle, but the server would then abort the user's statement. To look for the cycle with `pg_blocking_pids` misses one that passes through a worker's exit.
So the guard lets go after 250 ms. The probe then changes the row, and meanwhile the port holds every answer that could show a commit with no quorum.

With that alone, the 16th drop in a row failed with "tuple concurrently updated": the guard had changed the row after the `DROP` had read it. The guard now locks the catalog before it changes a row.

## Lines

13 added and 5 removed.

## Test

It had a test, which went [with the guard's lock](../subscriber-batches.md).
