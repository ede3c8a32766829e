# An `ALTER SYSTEM` whose client had left came back

## Found by

A tester, a model, before the change that caused it was released.

## How it showed

It reached a primary that had been cut off for 3 s, its client left, and the guard was killed 1.5 s later. The next primary acknowledged a reset
of that setting. Once the first led again, the value was in force, in two runs of three.

## Cause

Since [an earlier fix](edit-of-a-stopped-primary-is-dropped.md), a guard must note such a value before it dies. It did so only for an answer that a client awaited, or while it served.

## Fix

The watch on the file of overrides notes a change on a primary that has stopped serving, too.

## Cost

The value still stays if the guard is killed before that watch's next round, which is about 100 ms away.

## Test

`TestAnAlterSystemOnAPrimaryThatHasStoppedServingDoesNotComeBack`.
