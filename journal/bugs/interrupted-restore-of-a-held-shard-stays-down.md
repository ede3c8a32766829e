# An interrupted restore of a held shard was not finished by the same command

## Found by

A tester, a model.

## How it showed

The agents were killed as the data was put in place. The command then gave up waiting for the shard to serve. With `--again` it finished, and lost nothing.

## Cause

The next term change finishes such a restore, and the hold forbade that.

## Fix

The command orders that term change itself, if a hold or the mode is what the agents wait for, and no primary has yet been told of the restore.

## Test

`TestTheSameCommandFinishesTheRestoreOfAHeldShard`, and the case of this name.

## Cost

None.
