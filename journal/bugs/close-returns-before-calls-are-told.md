# Close returned before calls were told

## Found by

An outside check of the clients, by a model.

## How it showed

`Close` returned while most of 20,000 expired calls had not had their callback.

## Cause

A timer's goroutine had taken them out of the lists, and `Close` did not wait for it.

## Fix

Whoever takes calls out counts as running until they have been told.

## Cost

None.

## Test

`TestCloseWaitsForACallThatIsBeingToldOfItsDeadline`.
