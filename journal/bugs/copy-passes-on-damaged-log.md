# A whole copy passed on a damaged log

## Found by

The author of the fix for [damaged-log-is-archived](damaged-log-is-archived.md), by reading.

## How it showed

A bit was flipped in a segment that the archive lacked. A replica that was reseeded from there lost its own sound copy of that segment.

## Cause

A receiver checked only the part of the log that its data replays, and not the older part that is kept for the archive or a slot.

## Fix

The source checks that part, and takes a damaged segment from `pg_wal` instead. The receiver checks it again, and keeps its own segment where the copy's is damaged.

If neither has a sound one, the copy is still taken. It then destroys nothing, no archive is ever given that segment, and a refusal could leave a shard with sound data down.

## Cost

Those segments are read twice more in a copy.

## Test

`TestAWholeCopyTakesNoDamagedSegmentWhereThereIsASoundOne`.
