# A refused poll cancelled its session's next statement

Found by a run of CI on crowded processors.

## How it showed

`TestPollIsRefusedHoweverItIsSentAndMovesNothing` failed once: the peek after a refused poll was cancelled.

## Cause

A signal takes a backend out of the call at which the gate has stopped it, and the backend makes the call again. Each call had a goroutine of its own.
The second could refuse the poll and let the backend go on while the first was still judging. The first then cancelled whatever ran by that time.

## Fix

One process's calls are judged in their order, so it can't go on before every verdict has been given.

## Test

`TestRefusalOfAPollAmidSignalsCancelsNoLaterStatement` failed in 4 of 6 runs without the fix, and in none of 20 with it.

## Cost

Nothing that was measured.
