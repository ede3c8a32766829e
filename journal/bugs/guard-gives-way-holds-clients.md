# Renaming the database postgres in an open transaction holds other clients

## Found by

An outside check of recent fixes, by a model.

## How it showed

While such a transaction was open for 12 s, logins, draws from sequences and reads in another database waited or failed (2 of 2). 0.2 refuses the rename.

## Cause

By reading: the guard [gives its session up](guard-keeps-database-from-being-dropped.md) for the rename, and its next login waits for that database's lock. It turns to `template1` only if `postgres` is missing or closed.

## Fix

None has been tried. The earlier fix stays, since without it a restore added its rows to old tables.

## Test

The case `guard-gives-way-holds-clients`, which is expected to fail.
