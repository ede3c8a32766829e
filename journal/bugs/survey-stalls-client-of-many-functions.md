# A gateway's survey held up a client for seconds

Found by an outside check, by a model.

## How it showed

In a database of 1,000 functions, `SELECT 1` took 5 s after each idle second.

## Cause

The survey traces which functions call which, and that takes time by the square of their number.

## Fix

Past 200 functions or 300 kB of source, it takes any function to reach any other. The same `SELECT 1` then took 0.01 s.
A time limit on the survey was rejected, since a busy machine would then decide which sessions move.

## Test

`cases/fixed/survey-stalls-client-of-many-functions` has the time. `TestMoves/doubtful_sessions` checks that sessions still stay behind in such a database.

## Cost

Fewer sessions move there: none, if one function uses `currval` and any other catches its error, or if one names a function that executes computed text.
