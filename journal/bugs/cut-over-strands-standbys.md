# A cut-over with the standbys away left the shard down

## Found by

An outside check of backups and adoption, by a model.

## How it showed

The old primary restarted just before the cut-over, and was stopped before its standbys had connected again. The shard was still down after 90 s.

## Cause

The primary's last check looked only at the standbys that were connected. A standby's `adopt` then waited, a minute at a time, for a checkpoint that nothing could send.

## Fix

The plan records how many standbys streamed, and the primary waits up to a minute for as many. A standby that has no source, and has stood still for 5 s short of the checkpoint, is stopped and set aside, and its replica takes a copy.

To refuse until they are back would have blocked the cut-over for good after an unlisted standby was turned off.

## Cost

Such a cut-over begins up to a minute later, with the old primary serving. The plan has one more field, which 0.2 passes over.

## Test

`TestCutOverWaitsForAStandbyThatHasYetToConnectAgain` and `TestStandbyThatRestartsInTheCutOverAndMissesItsEndTakesACopy`.
