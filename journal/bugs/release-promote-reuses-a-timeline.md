# `release --promote` took a timeline that the archive had

## Found by

A tester, a model.

## How it showed

A follower had missed one switchover, and was promoted as the last replica. Its server overwrote a history file in the archive, and could archive nothing more.

## Cause

The promotion had no `restore_command`, so it took the number after its own.

## Fix

It asks the archive for history files, and for nothing else, and still replays only its own log. Skipping ahead by a fixed number would have left a gap, at which a restore stops looking for timelines.
My first fix then waited for ever on an archive that hung, as a second tester showed (`release-promote-waits-for-the-archive`, which is its only test).
If the archive does not answer in 20 s, or has an unknown command and no `restore_command`, the number can still be taken, as on a plain server.

## Test

`TestAReleaseTakesNoTimelineThatItsArchiveHas` and the case of this name failed without the fix.

## Cost

A few more requests to the archive. Not measured.
