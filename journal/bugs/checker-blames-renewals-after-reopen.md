# The checker called the renewals after `store reopen` needless

## Found by

An outside check of the drills, by a model.

## How it showed

A drill whose `command` step ran `store reopen` failed with needless term changes.

## Cause

Only a fault that restored the global store was recorded as a reopening, after which every shard renews its term.

## Fix

A command that reopens the store is recorded in the same way.

## Cost

None.

## Test

`TestACommandThatReopensTheGlobalStoreIsRecordedAsThat`, and "a term is renewed after a reopening" in internal/lab/check.
