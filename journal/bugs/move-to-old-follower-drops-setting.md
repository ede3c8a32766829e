# A planned move to a follower of 0.2 dropped the primary's ALTER SYSTEM settings

## Found by

An outside check of the upgrade, by a model.

## How it showed

An upgraded primary had its own `work_mem`. `switchover --to` a follower of 0.2 succeeded, and the setting was at its default.

## Cause

Such a follower can't say which settings it has, and was taken to lack none. It takes none over either.

## Fix

It is taken to lack them all, so the move is refused. That alone would stop a roll, which may well drain an upgraded primary.
So the planner ranks upgraded followers first for such a primary, and a roll first restarts one follower if all run 0.2.

## Cost

The move is refused even if the follower has the same settings. So a roll of some cells, or with `--exec`, stops at an upgraded primary that has settings and no upgraded follower,
and its last rebalancing fails if that needs such a move. An upgraded follower comes before one of 0.2 in a preferred cell, while the old primary answers.

## What became of it

The fix and its tests were removed with the rest of the code for running beside 0.2.
