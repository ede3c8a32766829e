# A hung primary whose followers were all lost was never restarted

## Found by

An outside check of version 0.3, by a model.

## How it showed

Both followers' hosts were lost and the primary was stopped with a signal. Their replacements parked, and nothing restarted the primary in 60 s.

## Cause

Only a member's word counted as evidence that the primary was silent, and the primary's cell did not know of the replacements in other cells.

## Fix

An agent whose primary hangs, and to which no member answers, lists the other cells' replacements. Their word counts.

## Cost

One read of each cell's store every 2 s, while that lasts.

## Test

`TestHungPrimaryIsRestartedOnTheWordOfItsLostFollowersReplacements`, in internal/lab/sim.
