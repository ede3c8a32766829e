# After a restore, apply said "Applied" of a change that no shard took

## Found by

Outside checks of the core and the operator's tools, by models.

## How it showed

The stores were restored from before a change of cohort. A file with `k: 2` was then applied, and the shard went on with one follower.

## Cause

The new generation was counted from the restored spec, and the record already had that number.

## Fix

Generations and revisions start above the record's and above the store's epoch, as terms do. `apply` waits for the record to have the policy too. With `--wait 0` it says "Stored".

## Cost

After a reopening, generations and revisions are large numbers.

## Test

`TestAChangeAfterARestoreIsNewerThanWhatTheStoresLost` in internal/plan.
