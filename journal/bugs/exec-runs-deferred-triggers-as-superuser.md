# A named script's deferred triggers ran as the superuser

## Found by

A tester, a model.

## How it showed

`exec --name N --role app` fired one of app's deferred triggers. It passed row security, and changed another owner's row.

## Cause

The command dropped the script's role to write its ledger, and then committed. Deferred triggers and held cursors run in the commit, as whoever the session is by then.

## Fix

The session takes the script's user and role again before it commits. `SET CONSTRAINTS ALL IMMEDIATE` was proposed, but it misses held cursors, and changes the order of what triggers put off in turn.

## Test

`TestShardsThatAreAlike/exec_of_text` failed without the fix. So did the case of this name.

## Cost

Two more round trips for each shard. Not measured.
