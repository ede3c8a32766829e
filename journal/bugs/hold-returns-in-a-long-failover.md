# `hold` succeeded while a long failover went on

Found by an outside check, by a model.

## How it showed

A failover had to bring a follower level over a thin link. After a minute `hold` exited 0, and said that no repair runs. The failover committed 28 s later.

## Cause

An agent that was still repairing after a minute was treated like one that is down.

## Fix

If such an agent still answers a greeting, the order fails, and says that the hold stands and where the repair runs. The command tries three times, so it waits for three minutes.

## Test

`TestAHoldFailsWhileAnEarlierRepairGoesOn` and the case `hold-returns-in-a-long-failover`.

## Cost

Each try is in the history, and starts a timed hold's count again.
