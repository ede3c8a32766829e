# A planned move empties a table whose `SET UNLOGGED` is under way at its fence

## Found by

An outside check of [an earlier fix](unlogged-made-during-move.md), by a model.

## How it showed

A loader set a table of 1,000 rows unlogged and logged in turns. After a switchover the table was unlogged and empty. The last `ALTER` had got no answer.
With agents 10 ms from the replicas that took two or three switchovers. With no delay it did not show in 25.

## Cause

A suspended primary answers no client, but still runs their statements. Its second fence takes what they have committed into the log, and the successor applies it.

## What was tried

The first guess was a commit that was already waiting at the last look, and so showed in no catalog. The look now counts an exclusive lock beside an init fork, which cured prepared transactions, but the case still failed.
By inference, the statement there begins after the look. The second fence would have to drop all that the server wrote after the first, and have it rewound. That was not tried.

## Fix

The statement is now [refused](failover-empties-unlogged-table.md) unless the fleet file gives such tables up.

## Test

`TestNoUnloggedRelationCanBeMadeWithoutConsent`.
