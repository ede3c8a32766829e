# An upgrade left a primary's logical slots behind, and was not refused

## Found by

An outside check of PostgreSQL's clients, by a model.

## How it showed

A roll from 0.2 moved the primary, and its slot stayed behind. The alert came only afterwards.

## Cause

A move is refused for the slots that the primary reports, and one of 0.2 reports none.

## Fix

An upgraded follower of such a primary asks its database for them each second, and a planned move is refused while there are any. On real processes of both builds, the roll stopped and named the slot, and finished once that was dropped.

This is partial. Before any follower has been upgraded, no process of the new build can reach that database, and the move goes ahead as it did on 0.2.

## Cost

One login a second from each upgraded follower, while its primary is of 0.2.

## Test

`TestFollowerFindsTheSlotsOfAPrimaryThatDoesNotReportThem` and `TestOnlyAFailoverLeavesTheSlotsOfAnOldPrimaryBehind`.
Both passed while the real roll still failed: the lab's wrapper of the engine hid the new method from the guard.
