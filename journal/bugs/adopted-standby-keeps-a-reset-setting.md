# An adopted standby kept a setting that its primary had reset

## Found by

A tester, a model, before any release had the cause.

## How it showed

A primary was adopted with an `intervalstyle` from `ALTER SYSTEM`. The operator reset it, and the next switchover brought it back with no fault.

## Cause

The standbys took the primary's value into `adopted.conf`. A successor drops what was reset only from the file that `ALTER SYSTEM` writes.

## Fix

The primary says which of its values are from `ALTER SYSTEM`, and a standby that lacks one takes it into that file.

## Test

`TestAnAdoptedStandbyTakesAnAlteredSettingAsAltered`, and the case `adopted-standby-keeps-a-reset-setting`.

## Cost

In a group that declares settings, the standbys too raise `declaration-refused` until such a value is declared or reset on each.
