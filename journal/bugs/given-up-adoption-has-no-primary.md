# Giving up an adoption named no primary

## Found by

An outside check of the operator's tools, by a model.

## How it showed

`release` called the old primary's directory a standby's, and it started read-only.

## Cause

It went by the ledger, which names a primary only from the first promotion on.

## Fix

Until the log has a promotion, it goes by the adoption's plan, which stays beside the data.

## Test

`TestAnAdoptionThatIsGivenUpHandsBackAPrimaryWithNoGuardAndTheRulesInForce`.
