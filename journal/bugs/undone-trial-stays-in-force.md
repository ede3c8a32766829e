# A trial that was undone stayed in force

## Found by

An outside check of the operator's tools, by a model. An earlier one gave the lead on `transaction_timeout`.

## How it showed

A failed `apply` left its trial's follower running with `max_connections = 1000`. Once that led, the limit was every replica's for good. And the trial of a `transaction_timeout` of 1 ms was never undone.

## Cause

A trial restarts its follower, and undoing it only put the files back. The guard also had a server read its files only once it had logged in, which that timeout prevented.

## Fix

The follower is restarted again if an old setting waits for that. A server is told to reload as soon as it listens.

## Cost

One more restart of one follower, in an `apply` that fails.

## Test

`TestDeclaredSettings`, and on PostgreSQL 17 and later `TestTrialThatShutsTheGuardOutIsUndone`.
