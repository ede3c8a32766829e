# A standby that restarted after a large clone was called damaged

## Found by

An outside check of PostgreSQL's data, by a model.

## How it showed

After a `FILE_COPY` clone of 28,000 files, 3 of 8 restarts got a sound standby reseeded.

## Cause

Replay removes the clone's directory and makes it again. The kernel's queue of removals overflowed, and dropped the event that excused them.

## Fix

The watches are compared after each read of the queue. A directory that has a new watch, or none, has been replaced, whatever events were dropped.

## Test

`TestFilesOfADirectoryThatIsMadeAnewAreNotRemovedThoughTheKernelDropsEvents`.
