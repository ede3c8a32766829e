# A switchover made the gateway throw away the rest of a poll's answer

[Polls are now refused](polled-changes-are-swallowed.md), so the first test that this page names is gone.

## Found by

An outside check of PostgreSQL's clients, by a model.

## How it showed

A consumer handled a poll's rows as they arrived through the gateway, and the shard was switched over. In 3 of 5 runs it missed 2,000 to 6,200 rows, with no fault.

## Cause

The port took an answer for heard once its own kernel had it, and [passed the slot's position on](polled-changes-are-swallowed.md). Megabytes were still on their way, and the gateway hung up as soon as it saw the new record.
A primary's machine that died with such an answer in its send queue would have lost it in the same way.

## Fix

A poll counts as answered once the next machine has acknowledged all of it. A gateway whose replica is superseded, or hangs up, passes on no more requests, and ends the session once its client's machine has all that had arrived.

A gateway that dies with such an answer is [another bug](gateway-stop-loses-poll.md).

## Cost

Two system calls for a session that has polled, at each publication. A session with unacknowledged bytes ends up to 20 ms after they have been taken.

## Test

`TestPollWhoseAnswerHasNotLeftTheMachineIsGivenAgain` and `TestASlowClientGetsWhatItsPortSentBeforeItWasSuperseded`.
