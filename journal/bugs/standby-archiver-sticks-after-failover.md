# A standby's archiver stuck after a term change

## Found by

An outside check of the operator's tools, by a model.

## How it showed

With `archive_mode = always` and the manual's command, a standby failed on one file for good, and its WAL piled up.

## Cause

A standby offers the unfinished last segment of an old timeline. Past the timeline's end each replica's file has other bytes, so the command's comparison refuses all but the first.

## Fix

The guard marks such a file as done, and fails that one run of the command. The new timeline's first segment has the same records.

## Cost

The standby's archiver restarts, which takes up to 10 s if it had just done so.

## Test

`TestAStandbysArchiverGetsPastTheEndOfAnOldTimeline`.
