# `replace` of a primary lost the slots for which a switchover was refused

## Found by

An outside check, by a model, before any release had those refusals.

## How it showed

No other member could keep a logical slot. `replace` moved the primary at once, which lost the slot and emptied an unlogged table.
A `replace` that waited for such a table also went ahead when both followers restarted.

## Cause

When a swap's first team allowed no record, the planner tried the next as if the shard were down. That was the same team, and a plan that can't wait makes no checks.
Nor could any change of cohort wait while no follower streamed, since one may be what brings a write quorum back.

## Fix

A team without the primary is planned as a move that can wait, if that primary leads and enough sound followers answer to give it a write quorum (repair/planner.go).

## Cost

If those followers need a term change to follow again, it is now one that keeps the primary, and the move comes after it.

## Test

`TestThePrimarysReplacementWaitsForItsSlots`.
