# Frequent clones refuse every copy (open)

## Found by

A lead from two outside checks of PostgreSQL, by models, and then a case.

## How it showed

With 256 MiB of data and clones in a loop, a follower with an emptied disk was not back in 60 s. It was 7 s after the clones stopped. With `WAL_LOG` it took 15 s.

## Cause

A copy that spans a `FILE_COPY` clone and a change to its template is refused, since its replay could spoil the clone. Nothing makes the next try any different.

## Fix

None has been tried. The source would have to hold such changes for a whole copy: a primary by locking its clients out of `CREATE DATABASE`, or a standby by holding its replay, with a check that ends where its backup does.

## Test

cases/open/clones-refuse-every-copy, which is expected to fail.
