# An unused postgresql.conf came into force at an adoption

## Found by

An outside check of backups and adoption, by a model.

## How it showed

A server ran on files outside its data. After the cut-over, `statement_timeout` and `search_path` had the values of an old file inside.

## Cause

A replica always reads its data directory's `postgresql.conf`.

## Fix

`inspect` and `adopt` refuse such a file, unless it has only comments.

## Test

`TestAdoptionRefusesAConfigurationFileThatWouldComeIntoForce`.
