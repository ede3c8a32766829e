# An observer was retired before its replacement had any data

## Found by

An outside check of the operator's tools, by a model.

## How it showed

`replace` retired a healthy observer at once. Its replacement could not reach the primary, so the shard had no observer with data.

## Cause

No swap orders an observer's retirement, so it was surplus as soon as a replacement was placed.

## Fix

It is surplus once the replacement has been proven, or once it is lost or failing itself.

## Cost

Both run during the copy.

## Test

`TestObserverStaysUntilItsReplacementHasCaughtUp`, in internal/lab/sim.
