# A standby on a slow disk took over 30 s to restart

## Found by

The project's drills.

## How it showed

With syncs of 50 ms, a killed standby took readers after 55 to 65 s.

## Cause

After a crash, a server syncs each of its files in turn.

## Fix

`recovery_init_sync_method` is `syncfs` unless it is set. The standby now takes readers after 3 s, though that test does not slow `syncfs` itself.

An earlier try was undone, because promotions gave up on a server that showed no progress during that one long call. The wait now counts as progress, for as long as the guard's own syncs of the disk return.

## Cost

Six lines were added. A start waits for other programs' writes to the same file system.

## Test

`TestRestartDoesNotSyncEachFileInTurn` and `TestRecoveryGoesOnWhileItAdvancesAndIsEndedOnceItStops`.
