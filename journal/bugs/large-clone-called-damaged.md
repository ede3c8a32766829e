# A standby that restarts after a large clone is called damaged (open)

## Found by

An outside check of PostgreSQL's data, by a model.

## How it showed

After a `FILE_COPY` clone of 28,000 files, 3 of 8 restarts got a sound standby reseeded.

## Cause

By reading only: replay removes the clone's directory, and the watch on removals overflows before the event that would excuse them (postgres/server/removals.go).

## Fix

None has been tried.

## Test

cases/open/large-clone-called-damaged, which is expected to fail.
