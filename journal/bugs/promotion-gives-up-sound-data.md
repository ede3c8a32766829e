# A failover threw away its candidate's sound data

## Found by

A tester, a model, reading the fix for cloned databases.

## How it showed

A shard had a logical slot. Readers held replay up on the standbys while a database was cloned with `FILE_COPY` and its template was written to. The primary was lost, and the shard was still down after 60 s.

## Cause

A promotion feeds the server past the clone with no restartpoint, and planting the slot then restarted it before it had replayed the clone. Its data had to be given up.
The other standby's copies were refused, since its reader kept its replay before the clone.

## Fix

Planting waits until the whole log has been replayed, so the shutdown makes a restartpoint after the clone.
A standby whose copy would spoil a clone first ends the readers that hold its replay up, and replays past the clone.

That wait first ended once replay had stood still for 2 s. On a slow disk the clone's replay, or the restartpoint after it, takes longer, so the copy was refused and CI failed.
With each `fsync` delayed by 10 ms the test failed in the same way. The wait now lasts as long as one for a start, and counts any work of recovery as progress.
Planting's wait had the same limit, and gave the data up under the same delay. It now lasts as long as the promotion, unless replay is paused or has no source.

## Cost

A promotion with slots waits for a probe, up to 0.1 s, and a standby that is behind replays what follows the last checkpoint twice.
Such a copy ends its source's readers, whatever `max_standby_streaming_delay` says.

## Test

`TestPromotionThatPlantsASlotSpoilsNoCloneThatAReaderHeldBack` and `TestStandbyGivesACopyThoughAReaderHeldBackAClone`.
