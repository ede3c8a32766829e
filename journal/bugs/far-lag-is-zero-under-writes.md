# A feeder's lag reads zero under writes

Found by an outside check, by a model.

## How it showed

With a write every 10 ms, it read zero in 10 of 40 readings on simdb, and in 17 of 40 on PostgreSQL.

## Cause

`site.Lag` takes any two batches with the same end for an idle primary.

## Fix

The end must now have stood for half a heartbeat, which is 200 ms by default.

## Test

`TestAnEndThatIsRepeatedAmidWritesIsNoSignOfAnIdlePrimary`. In the case that showed it, none of 40 readings was zero.

## Cost

After the last write, the lag reads zero one heartbeat later than before.
