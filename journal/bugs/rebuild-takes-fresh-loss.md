# A rebuild could take over a loss that arose while it ran

## Found by

A lead from an outside check of PostgreSQL's data, by a model, and then a test.

## How it showed

A primary lost a table's file after a rebuild's session had begun. The rebuild went on to install its data, in place of what may have been the only sound file.

## Cause

A base backup and `pg_rewind` pass over a file that has gone. The primary looked at its files only at the login, and by itself up to a second later.

## Fix

A rebuild logs in once more when it has all the data, so the primary looks again.

## Test

`TestRebuildTakesNoDataFromAPrimaryThatLostAFileMeanwhile`.
