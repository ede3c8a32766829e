# `replace` of a primary lost the slots for which a switchover was refused

## Found by

An outside check, by a model, before any release had those refusals.

## How it showed

No other member could keep a logical slot. `replace` moved the primary at once, which lost the slot and emptied an unlogged table.

## Cause

When a swap's first team allowed no record, the planner tried the next as if the shard were down. That was the same team, and a plan that can't wait makes no checks.

## Fix

While the shard has its write quorum, every team without the primary is planned as a move that can wait (repair/planner.go).

## Test

`TestThePrimarysReplacementWaitsForItsSlots`.
