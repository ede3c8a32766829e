# A promotion invalidated the slot that it had planted

## Found by

An outside check of PostgreSQL's clients, by a model. Only the fault's name was kept, so it was reproduced from the code.
It also reported a slot that was invalidated by its own planting, which is taken to be this fault.

## How it showed

On 18, a slot was made while another database had an older transaction open. A switchover went ahead, and the slot was invalid afterwards. So it was when the same primary led again.

## Cause

A new slot's `catalog_xmin` is the oldest transaction in any database, while a vacuum heeds only its own database. So a vacuum from just before the slot can have removed rows that the slot claims, and never uses.
From 16, a standby that replays such a vacuum invalidates the slot, and a planted server replays from its last restartpoint.

## Fix

A slot is planted with the oldest transaction that decoding can really ask for: the next one in the first list of running transactions after its restart position, or its saved snapshot's if that is older.
A former primary's own slot is planted again if its recovery has invalidated it. Planting also waits until the log has been replayed, so that the restart replays little, since an earlier record of a lower `wal_level` has the same effect. That last case was not reproduced.

## Cost

A promotion reads the log from each slot's restart position to the next such list.

## Test

`TestSlotThatWaitedForAnOlderTransactionIsCarried`, which fails without the fix on 18. Version 15 has no such invalidation.

## What was ruled out

A checkpoint for each new slot would keep the vacuum out of the replay, but a subscription makes a slot for each table.
