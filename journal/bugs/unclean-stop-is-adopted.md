# Data that was stopped with no checkpoint was moved, and never started

## Found by

An outside check of backups and adoption, by a model.

## How it showed

A primary that was slow to stop in the cut-over was ended with `pg_ctl stop -m immediate`. `adopt` said "Adopted", and every bootstrap then failed.

## Cause

A missing `postmaster.pid` was taken for a clean stop, but an immediate shutdown removes it too.

## Fix

The control file must say that the server was shut down before the data is moved. Otherwise `adopt` says to start it again.

The first fix took "shut down in recovery" as clean for a primary too, which a second outside check showed with a shutdown during crash recovery. Only a standby may be in that state now.

## Cost

None.

## Test

`TestDataThatWasStoppedWithNoCheckpointIsNotMoved`.
