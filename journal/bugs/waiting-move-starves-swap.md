# A move that waited kept a lost follower's replacement out

## Found by

An outside check of the operator's tools, by a model.

## How it showed

An `apply` or a `replace` of the primary waited for an unlogged table. A follower's replacement then never joined, and the primary's later loss left the shard down.

## Cause

That refusal comes only within an attempt, so the agent always chose the same fault. And all of a cell's replacements joined in one term change, or none did.

## Fix

A fault whose move was refused goes behind the others. The primary's own replacement joins after the followers'.

## Cost

One more term change, when a primary and a follower of one cell are replaced at once.

## Test

`TestMovesThatAreRefusedTakeTurnsWithOtherFaults` and `TestAFollowersReplacementDoesNotWaitForThePrimarys`.
