# A change of max_wal_size ended the alert of a server that had fallen back

Found by an outside check, by a model. A regression from 7347d8a.

## How it showed

`ALTER SYSTEM` raised `max_wal_size`, and later misspelt a library. Each replica restarted and [fell back](postgres-standby-misses-p1.md), with an alert.
Raising `max_wal_size` again had no effect and ended the alert, so the shard was shown as healthy with the library still misspelt.

## Cause

A fallback puts back each changed value that only a start can judge, sound sizes of WAL too. A change to any of them counted as the correction.

## Fix

A change of `min_wal_size` or `max_wal_size` ends the report only if the server's error names that setting.

Putting a size back only if the error names it was rejected. A server names just its first fault, so one with two would stay down.

## Cost

A server that has fallen back still keeps its earlier size until it is restarted, even if the new one is sound. Its alert lists that setting.

## What became of it

The guess at which setting is to blame has gone with [the fallback on copies of the files](postgres-standby-misses-p1.md). `TestStandbyThatDoesNotStartWithANewSettingRunsWithItsLast` checks that a change of another setting leaves the alert.
