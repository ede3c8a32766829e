# A new primary could take clients before the last one's settings were in force

## Found by

A model, by reading, after [an outside check](../outside-checks-0.4-fourth.md) had once not seen a setting within 5 s of a failover on crowded cores. That run's logs were not kept, so it may have had another cause.

## How it showed

`ALTER SYSTEM` had set `default_transaction_isolation = serializable`. After a failover in which the first attempt to take that over failed, a client's transaction ran at `read committed`, with no alert.

## Cause

A promotion makes one attempt, of 5 s at most, which takes up to three logins. If that fails, the settings are [owed](setting-made-as-move-fences.md), and tried again each second. But the port did not wait for them.

## Fix

While they are owed the primary refuses logins with `57P03`, is not reported as serving, and tries again ten times a second. After 15 s it opens with an alert, since it may take a client to end what is in the way,
such as a prepared transaction's lock.

That opening was the same wrong answer, 15 s later. Now a primary whose own trouble is the cause stays shut, and reports that, so that it is failed over. The note is not overwritten until it is taken over, so the next primary still has it.
If the note can't be read, or a lock is in the way, every replica would meet the same. That primary admits only superusers, since only they can end such a lock. Their sessions still lack the values, which are unknown until the lock ends.
The cost is availability: ordinary roles wait for an operator in that case.

## Test

`TestANewPrimaryTakesNoClientUntilTheLastOnesSettingsAreInForce`, `TestAPrimaryThatCannotTakeOverTheLastOnesSettingsStaysShut` and `TestOnlyASuperuserGetsInWhileALockHidesTheLastPrimarysSettings`.
