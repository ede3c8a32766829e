# A replica whose database refuses every login is healthy, and can lead (open)

## Found by

An outside check of PostgreSQL's data, by a model.

## How it showed

A standby lost a database's `PG_VERSION`, or had its `pg_filenode.map` emptied. It took over, and no client could use that database.

## Cause

postgres/census.go checks only that the directory and the map exist, and drops the failed login without an alert. Check `PG_VERSION` and both sizes.

## Fix

None has been tried.

## Test

cases/open/lost-version-file-is-promoted, which is expected to fail.
