# Installing a newer client kept replicas from starting

## Found by

An outside check of version 0.3, by a model.

## How it showed

After a newer `postgresql-client` was installed on Debian, each replica that restarted said that PostgreSQL was not found.

## Cause

`pg_config` names the newest version that has any package. With a newer server installed, the replica would have run programs that can't read its data.

## Fix

A replica runs the programs of its data's version, which it looks for on `PATH`, through `pg_config`, and in the directories of other versions beside those. A directory that `--bin-dir` names is never replaced.
Requiring `--bin-dir` was rejected, since it would stop every fleet that follows the docs of 0.3.

## Cost

About 140 lines were added and 40 removed. A replica that has lost all of its data directory does not know its version, and takes a base backup with the first programs that it finds.

## Test

`TestDataIsRunByTheProgramsOfItsVersionWhateverElseIsInstalled` and `TestProgramsThatAnOperatorNamedAreNotReplaced`.
