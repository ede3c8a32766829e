# A promotion went ahead when its check of the files had not ended

## Found by

A model, that ran the tests on crowded cores.

## How it showed

A standby with a shortened table was promoted. With 16 copies of the test on one core, and the race detector, that happened in all 16.

## Cause

Every part of the check took "no answer" for "no damage":

- It read for only 5 s, and only logged an error.
- If the server had not said where its buffers are, nothing since the checkpoint was judged. Nor was what it had replayed since the last probe.
- A part that was read meanwhile counted as checked from then on.
- A removed file was found only by a look that a lock or a slow server could hold up.
- A file that could not be read counted as sound, and a server whose control file could not be read ran with no check.

## Fix

A promotion and a copy measure and read all that is due, which counts as progress, and fail on any error. A part is due again once more of the log is known.
A standby that can't be asked is checked again once it is promoted, while clients and workers wait. Only databases of up to 64 MiB are left until their first login, and are then read whole. `EIO` is damage.

## What failed, and wrong guesses

My first version relied on the promotion's error to keep clients out. But the guard leads before the engine has answered, so the port must hold them itself.

## Test

`TestAClosedStandbyThatLosesWhatFollowedItsCheckpointCannotLead`. The crowded run of `TestAStandbyThatLosesWhatFollowedItsCheckpointCannotLead` now passes 16 times in 16. The handling of failed reads has no test.

## Cost

A promotion takes as long as reading every file that has changed since its last reading, which just after a start is all of them. On a large, busy shard that can be minutes, which was not measured. On four crowded cores and tmpfs, one switchover after a load of 2 GiB went from 2.9 s to 3.4 s, and one with 350 databases from 1.7 s to 2.9 s.
