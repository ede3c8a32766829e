# After a waiver, the next failover left a hole in the archive

## Found by

An outside check of earlier reports, by a model.

## How it showed

A restore reported success, and lacked most rows that were written after a `failover --accept-data-loss`.

## Cause

The survivor had the lost primary's mark, which was past the end of its own log. So it took its own new segments for archived.

## Fix

A new primary lowers the mark to the segment in which its timeline begins.

## Test

`TestAMarkPastTheLogsEndSkipsNoSegment`.
