# With pgBackRest 2.60, a backup that was called good could not be restored

## Found by

An outside check, by a model, from pgBackRest's release notes.

## How it showed

An extension kept a small file in `global/`. Backups succeeded, but `restore` failed with error 026, and nothing expired: 4 backups stayed under `keep-full: 1`.

## Cause

pgBackRest takes any file there for pages, and notes a wrong checksum. cellmend forgives that for a file which is no relation's.
From 2.60 on, pgBackRest's `restore` and `expire` refuse such a backup by default. So one rule approved a backup, and another restored it.

## Fix

Every command that works on backups gets `PGBACKREST_CHECKSUM_PAGE_ERROR=n`, so cellmend's rule is the only one. It restores no backup with a wrong checksum in a relation.
An earlier release only warns of a variable that it does not know, but fails on an argument. The variable also outranks the credentials file.
My first version gave it to `info` too, whose JSON 2.45 then began with that warning.

## Test

`TestABackupWithAForgivenChecksumIsRestoredAndExpiredByAStrictPgBackRest` wraps the installed program in the new rule.
The engine's tests of backups were also run once with 2.60.2 itself, on PostgreSQL 18.

## Cost

None. A restore by hand needs the same variable, which the page's recipe now has.
