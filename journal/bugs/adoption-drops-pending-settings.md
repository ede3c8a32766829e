# Adoption dropped settings that awaited a restart

## Found by

An outside check of the operator's tools, by a model.

## How it showed

With its configuration outside the data directory, an adopted server lost `archive_mode` and its preloaded libraries. After one misspelt line, it lost every outside setting.

## Cause

Only the rows of `pg_file_settings` that are `applied` were carried. That view reads the files afresh, and applies no row that needs a restart, and none at all after a mistake.

## Fix

Every outside line is carried, unless a later one overrides it. Any error in the files blocks the adoption, other than a valid value that awaits a restart.

## Test

`TestAdoptionKeepsASettingThatAwaitsARestartAndRefusesAMistake`.
