# A switchover made the gateway throw away the rest of a poll's answer

## Found by

An outside check of PostgreSQL's clients, by a model.

## How it showed

A consumer handled a poll's rows as they arrived through the gateway, and the shard was switched over. In 3 of 5 runs it missed 2,000 to 6,200 rows, with no fault.

## Cause

The port took an answer for heard once its own kernel had it, and [passed the slot's position on](polled-changes-are-swallowed.md). Megabytes were still on their way, and the gateway hung up as soon as it saw the new record.
A primary's machine that died with such an answer in its send queue would have lost it in the same way.

## Fix

A poll counts as answered once the next machine has acknowledged all of it. A gateway whose replica is superseded, or hangs up, passes on no more requests, and ends the session once its client's machine has all that had arrived.

A gateway that dies, or whose `--drain` runs out, with such an answer still loses it, as a network would. The function has moved the slot before it answers, and the protocol has no receipt for an answer. So the port can't tell a gateway that died before it had passed the rows on from one that died after.

Taking the client's next request for the receipt was tried. The lost change then came again, after a failover. But killing the gateway deposed a sound primary also when the consumer had every row.
And by that rule a pool's idle session, whose last statement was a poll, holds every slot's position back without end, until the followers drop the WAL and a failover loses the slots. It was undone.
A receipt from the gateway, once the client's machine has the answer, would avoid both. That is a new message between gateway and port, and has not been built.

## Cost

Two system calls for a session that has polled, at each publication. A session with unacknowledged bytes ends up to 20 ms after they have been taken.

## Test

`TestPollWhoseAnswerHasNotLeftTheMachineIsGivenAgain` and `TestASlowClientGetsWhatItsPortSentBeforeItWasSuperseded`. The case `gateway-stop-loses-poll` shows what is left.
