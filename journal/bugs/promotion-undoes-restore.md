# A site that had missed a restore was shown as up to date

## Found by

An outside check, by a model.

## How it showed

The site was still taking its copy when the region was lost. The table said `337ms ago`, and the promotion lost the restore and all that was written since.

## Cause

The lag compared bare indexes. The site's old history was longer than the restored one, so it seemed to lack nothing.

## Fix

That of [the deposed primary](site-trusts-deposed-primary.md). The time that is shown is now from before the restore.

## Still open

The table does not say in words that a restore is among what is lost. The lag in bytes is only the least that is known, and is 0 here.

## Cost

None beyond that fix's.

## Test

`TestALongerLogOfAnotherHistoryIsNotLevel`.
