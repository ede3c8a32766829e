# An upgrade left a primary's logical slots behind, and was not refused

## Found by

An outside check of PostgreSQL's clients, by a model.

## How it showed

A roll from 0.2 moved the primary, and its slot stayed behind. The alert came only afterwards.

## Cause

A move is refused for the slots that the primary reports, and one of 0.2 reports none.

## Fix

An upgraded follower of such a primary asks its database for them each second, and a planned move is refused while there are any. On real processes of both builds, the roll stopped and named the slot, and finished once that was dropped.

`roll` upgrades one follower of such a primary before it moves that, and waits until the follower has looked. On a fleet of 0.2 with no replica upgraded, it then stopped and named the slot.

This is partial. Before any follower has been upgraded, a `switchover`, a `drain` or a `roll --exec` moves the primary as it did on 0.2, since no process of the new build can log in to that database.
Refusing every such move would stop the upgrade of each PostgreSQL shard that goes one machine at a time, with slots or without.

## Cost

One login a second from each upgraded follower, while its primary is of 0.2. The roll that upgrades a shard restarts one of its followers twice.

## Test

`TestFollowerFindsTheSlotsOfAPrimaryThatDoesNotReportThem` and `TestOnlyAFailoverLeavesTheSlotsOfAnOldPrimaryBehind`.
Both passed while the real roll still failed: the lab's wrapper of the engine hid the new method from the guard.
`TestARollUpgradesAFollowerBeforeItMovesAPrimaryThatHidesItsSlots`. The case `switchover-leaves-old-slots` shows what is left, and its control is the roll.
