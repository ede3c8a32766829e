# A planned move, and handing back, emptied unlogged tables

## Found by

An outside check of earlier reports, by a model.

## How it showed

After a switchover an unlogged table had 0 of its 1,000 rows. A plain server keeps them through any clean restart.

## Cause

No other replica has those rows, and nothing asked before a move. For handing back, `host stop-replicas` killed the server, and recovery resets unlogged relations.

## Fix

Before an operator's move takes the lock, and again before it fences, the agent asks the primary what it would lose. The move is refused unless `cellmend.expendable` gives the tables up.
An empty table counts, since it could be filled between the question and the fence. A move for a fault goes ahead, so a sick primary is never kept for its unlogged rows.

`host stop-replicas` asks replicas to end, and a primary that has unlogged tables then shuts its server down cleanly.

## Cost

A fleet that uses unlogged tables must accept their loss once, or its drains and rolls wait. A planned move takes two more round trips. A table that is created in the instant before the fence needs [a last look](unlogged-made-during-move.md).

## Test

`TestNoPlannedMoveLosesASettingOrAnUnloggedTableThatIsNotGivenUp` and `TestAPrimaryThatIsStoppedHandsBackItsUnloggedTablesOrComesBackAsAStandby`.
