# A publisher's switchover stopped a subscribed table's first copy for good

## Found by

An outside check of version 0.3, by a model.

## How it showed

In 1 of 2 runs, a table's worker failed at every start with "replication slot does not exist". The table got no more rows, and no alert said so.

## Cause

The worker drops its slot on the publisher, and only then records that it is done. The publisher's port passed the drop on to the followers before it answered, and the switchover cut the answer off.

## Fix

`DROP_REPLICATION_SLOT` counts as [a poll](polled-changes-are-swallowed.md): the slot stays published until the answer has been sent, so the next primary has it.
The race is PostgreSQL's own, and remains with a plain publisher, or a subscriber that dies in that instant. The rows that the table has missed can then only be copied again, so a subscribing shard raises an alert for any first copy that keeps failing.

Two repairs were looked at. Marking the table as done, at its origin's position, was tried on the case: it took later rows, and silently lacked the one from between. The subscription's main worker passes over a table that is not done, and confirms that to the publisher, which then has no slot that could give those rows.
Copying the table again means emptying it, and it may have rows of the subscriber's own, or another subscription's. So that is left to the operator.

## Cost

A slot whose drop was answered just before a move may come back, as one that is dropped in SQL always could.

## Test

`TestSlotComesBackIfItsDropWasNeverAnswered` and `TestFirstCopyThatKeepsFailingIsReported`. The case `first-copy-stops-for-good` shows what is left.
