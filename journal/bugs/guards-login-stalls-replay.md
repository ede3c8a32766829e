# A login of the guard's stalled a standby's replay

## Found by

A model, which ran `VACUUM FULL` on a shard whose standbys had no client.

## How it showed

Both standbys stopped replaying for over 10 s, and were reported as lagging. Nothing was lost.

## Cause

A change to the catalog makes the guard try a login. That login took a snapshot, and then waited for a catalog that replay had locked. Replay came to a vacuum's record, and waited for the snapshot.
The first guess was a deadlock between locks, but replay had all of its locks. The server looks for no cycle through a snapshot, so only `max_standby_streaming_delay` would end it. That is 30 s by default.
A client's login can do the same to a plain standby. Here it needed no client.

## Fix

Once replay has stood still for half a second, the guard ends those of its own logins that wait for a lock. They count as blocked, and not as failed, so no server is restarted for it.

## Test

`TestALoginOfTheGuardsDoesNotHoldUpAStandbysReplay`.
