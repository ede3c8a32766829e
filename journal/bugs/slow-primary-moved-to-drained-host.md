# A slow primary could be moved to a drained host

## Found by

An outside check, by a model.

## How it showed

By reading: `primary-slow` chose among the members that would be quicker, whether or not they were drained. The drain would then move it again, or its machine be switched off.

## Cause

A drain only ranked a candidate lower.

## Fix

A drained member is no reason for a move from a primary that still commits. It may still take over from one that takes no writes.

## Cost

Commits stay slow while the only quicker member is drained.

## Test

`TestASlowPrimaryIsNotMovedToADrainedPlace` in internal/fault.
