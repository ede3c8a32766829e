# A replica could lead with an old page of `pg_commit_ts`

## Found by

An outside check, by a model.

## How it showed

A standby with such pages was promoted, so `pg_xact_commit_timestamp` would give no time for some commits.

## Cause

The guard did not check those files.

## Fix

Each page has a tally of which transactions have a time, as those of `pg_xact` have. The log shows when `track_commit_timestamp` is on. Lengths are not checked, since the server fails a question about a missing page.
A commit with a replication origin is left out, because a standby may store its time as zero.

## Test

`TestAStandbyThatHasLostTheTimesOfCommitsCannotLead` and `TestTimesOfCommitsThatWereTurnedOffAreNoLoss`.

## Cost

A tally for each 819 transactions, with that setting. They are stored under a new key, since an older release would fail on such a file among the others.
