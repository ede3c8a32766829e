# A publisher's switchover stopped a subscribed table's first copy for good

## Found by

An outside check of version 0.3, by a model.

## How it showed

In 1 of 2 runs, a table's worker failed at every start with "replication slot does not exist". The table got no more rows, and no alert said so.

## Cause

The worker drops its slot on the publisher, and only then records that it is done. The publisher's port passed the drop on to the followers before it answered, and the switchover cut the answer off.

## Fix

A table worker's slot stays published until the worker has sent its next message, or for 10 s, so the next primary has it. That is the worker's own word that it has heard, and needs nothing of a gateway.
Version 0.3 also failed over if the port or a gateway lost that answer within a term. That went with [the receipts for polls](polled-changes-are-swallowed.md), so a gateway that dies in that instant now acts as a plain publisher's network would.
The race is PostgreSQL's own, and remains with a plain publisher, or a subscriber that dies in that instant. The rows that the table has missed can then only be copied again, so a subscribing shard raises an alert for any first copy that keeps failing.

Two repairs were looked at. Marking the table as done, at its origin's position, was tried on the case: it took later rows, and silently lacked the one from between. The subscription's main worker passes over a table that is not done, and confirms that to the publisher, which then has no slot that could give those rows.
Copying the table again means emptying it, and it may have rows of the subscriber's own, or another subscription's. So that is left to the operator.

## Cost

A table worker's slot whose drop was heard just before a move may come back, and must then be dropped by hand.

## Test

`TestTableWorkersSlotComesBackIfItsDropWasNeverHeard` and `TestFirstCopyThatKeepsFailingIsReported`. The case `first-copy-stops-for-good` shows what is left.
