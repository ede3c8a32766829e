# A login trigger stopped every rewind, and a rebuild after a restart

## Found by

An outside check of PostgreSQL's data, by a model.

## How it showed

On 17 and 18, with a trigger that failed for the guard's role, `pg_rewind` always failed. A replica that restarted during the base backup that followed never came back.

## Cause

The guard turned triggers off only once it had started a server of its own, whose version told it that the setting exists. `pg_rewind` was never given the setting.

## Fix

The version now comes from the programs, and the setting is in the connection string for a rebuild.

## Cost

One run of `postgres --version` for each attempt at a rebuild.

## Test

`TestRewindGetsPastALoginTrigger` in internal/postgres, on 17 or later.
