# A sound server exited with "Function not implemented"

## Found by

`TestFollowerThatMissedTheSlotsGetsThemAsItStarts`, once, on a busy machine.

## How it showed

The startup process could not open `pg_tblspc`. The kernel gives that error for a filtered call once the filter's listener has been closed.

## Cause

This is inferred, and was not reproduced. The kernel reports an error to a poll of the listener that a signal meets as it waits for a lock. Go then fails each read until the next event, and the outlet closed the listener at any error.

## Fix

The outlet ends only at its deadline, when it is closed, or when no process has the filter. After any other error it looks for calls itself, each millisecond.

## Cost

None was measured.

## Test

`TestSyscallGateAnswersCallsAfterAPollsError`. It has a pipe give Go the error, and then puts a real listener in the pipe's place. The kernel's part is not shown: the signal must come within its wait.
