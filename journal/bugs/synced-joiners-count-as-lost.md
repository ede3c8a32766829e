# Joiners that restarted before the announcement counted as having lost data

## Found by

An outside check of the core, by a model.

## How it showed

`apply` moved a shard with no write quorum to two new replicas. They were killed between the commit and its announcement, and the shard stayed down for good with every write on both disks.

## Cause

A new replica is marked as having lost data, since its log is empty. Step 3 lifted the mark only at bootstrap. Otherwise it waited for a record that listed the replica's run, which the restart had ended.

## Fix

Step 3 lifts the mark of any replica outside its record's cohort. Such a replica is in no write quorum, and becomes a member only by a term change that
gave it the whole log in the run that was rechecked. A joiner that has the log already is sent the request all the same.

## Cost

One more sync for a joiner that is not proven.

## Test

`TestJoinersThatRestartBeforeTheAnnouncementHaveLostNothing`, in internal/lab/sim.
