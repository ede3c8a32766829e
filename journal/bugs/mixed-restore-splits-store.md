# A restore by two releases' programs can leave the global store down

## Found by

An outside check of recent fixes, by a model.

## How it showed

One member was restored by this version and one by 0.2, and the third came back on its old data. The first set its data aside, and the store stayed down (3 of 3).

## Cause

By reading: the member that 0.2 restored takes the backup's life, which is the stale member's too. `ended` counts the two as a majority, though their cluster IDs differ.

## Fix

None has been tried.

## Test

The case `mixed-restore-splits-store`, which is expected to fail.
