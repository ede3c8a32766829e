# A restore gave older data once an older agent's waiver had left the history

Found by a model, as the remainder of [an earlier fix](old-waiver-refuses-earlier-times.md).

## How it showed

An agent of `92c9a090` gave up a write that was never archived, and the cells' stores later lost their history. A restore to just after that write exited 0 without it.

## Cause

A promotion counted as ordinary unless something showed a waiver.

## Fix

It now counts as ordinary only if something shows that. The record says for which terms its list of breaks is whole, and the command adds the earlier ones that the history shows to be no waiver's.
A time between any other promotion and the last transaction before it is refused. The refusal gives that transaction's time, which restores the same data.
An older agent passes on the fields that it does not know, so the record also says up to which term the claim was renewed.
A tester, a model, found that after one restore the history counted for nothing, since the new log has no earlier terms. Such a promotion now passes if the history shows every earlier term to be ordinary.

## Test

`TestAPromotionIsDoubtedUnlessTheRecordOrTheHistoryShowsItsTerms`, `TestARecordVouchesForNoTermBeforeAnOlderAgentsLast`, and the case `old-waiver-outlives-its-history`.

## Cost

New fields in the record and in a request, which older programs ignore. The outage before an ordinary failover is refused too, if an earlier release made it and the history no longer has it,
or if it is older than the shard's first record.
