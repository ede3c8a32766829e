# A pause of the guard failed a program that had succeeded

## Found by

`TestAStandbysOwnRulesOutlastAWholeCopy`, on an overloaded machine.

## How it showed

A standby's server was not started, with `postgres: exec: WaitDelay expired before I/O complete`.

## Cause

The output of PostgreSQL's programs was read from pipes, for at most a second after each ended. A guard that got no processor for that second took the run for a failure. A rewind or a copy could be thrown away in the same way.

## Fix

The output goes to a file in memory, which is read afterwards and needs no limit.

## Cost

None.

## Test

`TestProgramThatSucceedsWhileItsCallerIsPausedHasNotFailed`.
