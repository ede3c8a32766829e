# A primary that died just after making a logical slot kept a stale copy

## Found by

It was a known issue. A test on real servers reproduced it.

## How it showed

The primary made a slot, and its term ended before it had published that. As a follower it kept the slot, and raised an alert that said to drop it. By then the consumer had made a sound slot of that name on the new primary, which the advice would have destroyed.

## Cause

A former primary dropped only the slots that it had published. It could not tell any other from one that a primary of 0.2 had left, or that a user had made on the standby.

## Fix

A primary notes in its ledger that it publishes its slots, also while it has none. When it takes another's log, every logical slot in its data then counts as a copy, and is dropped. No client has heard of one that was not published.
The alert about any other slot now says to drop it on that replica only.

## Cost

One more write of the ledger after a promotion, which no client waits for, and another when that replica follows again.

## Test

`TestSlotThatNoClientHeardOfDoesNotStayOnItsOldPrimary`. The tests of a slot that an earlier build left behind now clear that note, as its ledger would lack it.
