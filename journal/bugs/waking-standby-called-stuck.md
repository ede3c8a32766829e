# A standby that had waited for WAL was ended as stuck when it woke

## Found by

`TestStandbyThatALongTransactionKeepsClosedSaysSoAndGivesACopy`, on an overloaded machine.

## How it showed

The promotion of a standby that took no clients yet failed with `replay stuck`.

## Cause

A server that does not answer yet may sleep for 10 s, or for longer if it lacks WAL. The time for which it had lacked WAL was forgotten only if the next look found it asleep again. A look that found it at work held the whole wait against it. Three such stops in a row would have had its data called damaged.

## Fix

That time is forgotten whatever the next look finds.

## Cost

A startup process that freezes while it lacks WAL is ended 10 s later, and not at once.

## Test

"wakes after a long lack" in `TestRecoveryGoesOnWhileItAdvancesAndIsEndedOnceItStops`.
