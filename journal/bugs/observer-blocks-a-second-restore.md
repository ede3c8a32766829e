# An observer blocked `restore --lost`

Found by an outside check, by a model.

## How it showed

A shard with an observer had been restored once, and then lost its members. Each `restore --lost` was refused with `the shard has been restored meanwhile`.

## Cause

The command took the last restore from the observer, and the agent compared it with an empty replacement's.

## Fix

A replica with no log is no evidence of another restore.

## Test

`TestARestoreReplacesNoLogUntilEveryWriteQuorumIsFenced`, and `cases/fixed/observer-blocks-a-second-restore`.

## Cost

Nothing that was measured.
