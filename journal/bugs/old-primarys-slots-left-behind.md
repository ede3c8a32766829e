# An upgrade left a primary's logical slots behind, and was not refused

This is how 0.3 stood. [Peers of 0.2 are now refused](../protocol-level.md), so the code for them is gone, with the tests that this page names.

## Found by

An outside check of PostgreSQL's clients, by a model.

## How it showed

A roll from 0.2 moved the primary, and its slot stayed behind. The alert came only afterwards.

## Cause

A move is refused for the slots that the primary reports, and one of 0.2 reports none.

## Fix

An upgraded follower of such a primary asks its database for them each second, and a planned move is refused while there are any. On real processes of both builds, the roll stopped and named the slot, and finished once that was dropped.

`roll` upgrades one follower of such a primary before it moves that, and waits until the follower has looked. On a fleet of 0.2 with no replica upgraded, it then stopped and named the slot.

The agent also asks the primary's host, which reads the slots' files. So once the units are upgraded, every planned move is refused with no follower's help. It waits while that host does not answer.
A failover from or to a member of 0.2 names the slots in its entry in `history`, from what the host and the followers know.

This is partial. If neither the primary's host nor a follower has been upgraded, no process of the new build can read that database or its files, and a move goes ahead as it did on 0.2.
Refusing every such move would stop each upgrade by `roll --exec`, with slots or without: it drains a host in order to upgrade it.
A failover can't keep the slots. A primary of 0.2 sends nothing of them, and a member of 0.2 plants none.

## Cost

One login a second from each upgraded follower, while its primary is of 0.2. The roll that upgrades a shard restarts one of its followers twice. The host API has two more fields, and `cellmend` links the code that reads a slot.

## Test

`TestFollowerFindsTheSlotsOfAPrimaryThatDoesNotReportThem` and `TestOnlyAFailoverLeavesTheSlotsOfAnOldPrimaryBehind`.
Both passed while the real roll still failed: the lab's wrapper of the engine hid the new method from the guard.
`TestARollUpgradesAFollowerBeforeItMovesAPrimaryThatHidesItsSlots`. `TestPlannedMoveOffAnOldPrimaryAsksItsHostForSlots`, `TestHostFindsOnlyTheLogicalSlotsInAReplicasFiles` and `TestFailoverFromOrToAnOldBuildNamesTheSlotsThatItLoses`.
The case `switchover-leaves-old-slots` shows what is left. Its control, with the primary's host upgraded, failed without the host's answer.

## Since 0.4

This fix and its tests are deleted. A part older than 0.3 is [refused](../protocol-level.md) instead, which also closes the cases that it left open.
