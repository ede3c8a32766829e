# After a standby's reboot in the cut-over, the same command was refused

## Found by

An outside check of backups and adoption, by a model.

## How it showed

A standby's machine rebooted once the old primary had stopped, and its old server started again. `adopt` said that it was not streaming, and the shard took no write.

## Cause

A running server was always checked as for a new adoption.

## Fix

With an earlier plan for the same cluster and role, a standby need not be streaming.

## Cost

None.

## Test

`TestStandbyThatRestartsInTheCutOverAndMissesItsEndTakesACopy`.
