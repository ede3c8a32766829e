# A primary whose logins all waited for a lock was shown as healthy

## Found by

An outside check, by a model.

## How it showed

A transaction held a lock on a shared catalog. No client could log in for nine minutes, and `status` said that the shard was healthy.

## Cause

The guard's trial login took no notice of a user's lock, since a failover is not the cure for one.

## Fix

After three such logins the primary raises an alert that names the holder. If that leaves its clients no database, the shard is shown as down. It is still not failed over.

## Cost

About 30 lines were added.

## Test

`TestPrimaryWhoseLoginsAllWaitForALockIsShutOutAndNotMoved`.
