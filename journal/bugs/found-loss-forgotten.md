# A lost file was reported, and then forgotten

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

A standby reported a lost table, and had no room for a copy. After one more insert the shard was healthy again, and a switchover left 57 of 10,001 rows.

## Cause

The census cleared its finding as soon as a look found every file present. Replay makes a missing file anew, with only the pages that it is sent.

## Fix

postgres/losses.go. Each finding is stored with its file's number. Only new data clears it, or, on a primary, a catalog that no longer names the file.

## Cost

A standby whose file is taken away and put back is reseeded all the same.

## Test

`TestHarmToAStoppedStandbyIsFoundThoughReplayCoversItUp` in internal/postgres.
