# Segments that awaited the archive at an adoption were dropped

## Found by

An outside check of backups and adoption, by a model.

## How it showed

The archive was down at an adoption. After a switchover it was mended, and with no alert a restore lacked 12 of 13 rows.

## Cause

The log and the mark begin at the cut-over. Older segments were only in the old primary's queue, which a standby does not work through.

## Fix

`inspect` and `adopt` refuse an archive that is failing or late. Whatever is still queued at the cut-over is set aside, so it is offered again, raises an alert until it is taken, and goes with each whole copy, and [to each adopted standby](adopted-backlog-has-one-copy.md).

## Test

`TestAdoptionRefusesALateArchiveAndNeitherWaitsForNorDropsAFreshBacklog`.
