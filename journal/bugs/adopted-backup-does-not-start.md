# A backup of a cluster from Debian's layout did not start

## Found by

An outside check of backups and adoption, by a model.

## How it showed

The manual's restore ended in `could not access the server configuration file`.

## Cause

Such a data directory has no `postgresql.conf`.

## Fix

Each start writes a blank one if there is none, and `release` removes it.

## Test

`TestABackupOfAClusterWithNoConfigurationInItsDataStarts`.
