# An interrupted promotion left held shards down, and was reported as done

## Found by

A tester, a model.

## How it showed

The site's agents were killed between the commit and the announcement. Run again, `region promote` exited 0, and the shards took no writes.

## Cause

The command went by the record alone. Agents deliver a lost announcement, but not under a hold or a mode.

## Fix

The survey marks such a shard, and the command orders an ordinary term change for it, `finish-promotion`. It exits 1 if that fails for 10 s.

## Test

`TestAHeldShardsPromotionThatWasCutShortIsFinished`, and `cases/fixed/interrupted-promotion-of-held-shards-says-promoted`.

## Cost

The command also fails over a held shard whose first primary at the site has since died.
