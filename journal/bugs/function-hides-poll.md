# A function that hid the server's log could lose a poll's changes

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

The author of [an earlier fix](unusual-polls-are-swallowed.md), a model, who listed it as a limit.

## How it showed

A superuser's function polled a slot with `log_min_messages = panic`. A switchover cut its statement off, and the next primary did not give the change again. In a test, such a function also gave a commit that had no quorum.

## Cause

The guard learned of a decoding only from the server's log, or from the setting's name in a request.

## Fix

Every decoding lists its slot's directory as it begins and ends, to remove files that an earlier one spilled. That holds from 15 to 18. The server's seccomp filter now stops a process that opens a directory, and the guard notes a decoding before it lets that go on.
The making of a slot does the same, and is told by the slot's state file. Counting it as a poll would hold every position back while it waits for old transactions.

The log is still read, for a server that can have no filter.

## Cost

Each opening of a directory by the server, or by a command that it runs, waits for the guard. A session that lists a slot's directory counts as having polled.

## Test

`TestDecodingThatAFunctionHidesGivesOnlyWhatHasAQuorum`, and one more form in `TestPollWhoseRowsAreCutOffIsGivenAgainHoweverItWasSent`. Both failed without the fix.

## What was ruled out

A slot that has moved with no line in the log does not say which session moved it, and a `peek` moves nothing. Nor does inotify name the process.
