# CREATE TABLESPACE stopped the standbys for good

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

A tablespace was made in a directory that only the primary's machine had. Both standbys' servers stopped at that record, also after it was dropped, and the shard could not fail over.

## Cause

Tablespaces are not supported, but nothing refused one.

## Fix

A primary's `pg_tblspc` is made read-only, so the statement fails before it writes any WAL. No event trigger fires for it, and its text can be hidden from the port.
A primary that has a tablespace already is left able to drop it, and a standby can still replay what an older primary wrote.

## Cost

The error is the server's own "Permission denied". A base backup of a primary has the directory read-only too.

## Test

`TestPrimaryRefusesATablespace`.
