# An open transaction that had peeked at a slot slowed each of its polls

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

An outside check of the gateway's fixes, by a model. It is a regression from [the fix for a lost gateway](gateway-machine-loss-skips-poll.md).

## How it showed

Each poll took 1 s, against 0.01 s at 0b5c28c. A consumer with a timeout of 0.8 s gave up, and the shard failed over.

## Cause

A peek counts as a poll, which is in doubt until its transaction ends. Another session's poll then waits until that gateway's machine is heard anew, by a keepalive each second.

## Fix

A gateway repeats its report every 0.1 s while a session is not at rest: it has a transaction or a cursor open, a request unanswered, or an answer that its client's machine lacks. The port hears that.

Waiting only once for each open poll was rejected: a monitor's peek would use that wait up, and the consumer of a gateway that is lost afterwards would get later changes first.
Nor can the port tell a peek from a poll, since a function may hide either.

## Cost

Such a poll still waits up to about 0.1 s: 0.05 to 0.15 s in the case. It waits up to 1 s while the other session's requests are stuck on their way, since no report can pass them. [A later fix](late-reports-let-poll-pass.md) doubled both.
Each session that is not at rest sends ten small packets a second, whether or not it polls. The gateway does not know which cursors are `WITH HOLD`, so one that is never closed counts until its session ends.
The kernel sends no keepalive behind an unacknowledged repeat, so the gateway itself gives up on a port after 150 s, as keepalive did.

## Test

`TestAGatewayKeepsReportingWhileAPollMayBeUnsettled` and `TestAGatewayGivesUpOnAPortThatTakesNoRepeat`. The case passed, and was removed.
