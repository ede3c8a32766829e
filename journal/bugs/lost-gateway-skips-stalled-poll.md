# A poll overtook one that was in a paused gateway, or in a lost one whose client was behind

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

Outside checks of the gateway's fixes, by a model. The pause was a known limit of [the wait for a gateway](gateway-machine-loss-skips-poll.md).

## How it showed

A consumer polled 20 MB through a gateway and stopped reading, and the gateway's machine was lost. Or the gateway got `SIGSTOP` during a poll. Either way the consumer polled on at the primary's port, and got later changes first.

## Cause

The port asked the gateway's kernel for a sign of life. That answers for a paused process, and [is seldom asked at a closed window](stalled-poll-holds-the-next.md), so such a gateway was not waited for.

## Fix

A gateway [repeats its report](open-peek-slows-every-poll.md) while a poll may be unsettled. The port waits for data from it, whatever its window, and ends the session after 5 s by the clock, [since made 11](short-cut-fails-over.md). The shard then fails over, and gives the changes again.
No report can pass a request that has come in part, or that the server does not take yet. Only then does the kernel's answer to a probe still count.

## Cost

A gateway that is paused for that long with an unsettled poll costs a failover, if another session polls or peeks at that slot meanwhile.
So does a sound one whose client is behind in reading and also has a request stuck, since the port can't tell it from a lost one.
A build from before the repeats, which was in no release, passes for paused. A gateway of 0.2 is not waited for at all.

A consumer that [gives up on a paused gateway](consumer-gives-up-on-paused-gateway.md) still loses that answer if the gateway goes on within that wait, or if a request of its own was stuck. The port then sees a client that has left, as a plain server does that was paused.

## Test

`TestPollDoesNotOvertakeOneInAPausedGateway`, `TestOnlyAGatewayThatRunsIsReachedAtAClosedWindow` and `TestAGatewayIsReachedInTheMiddleOfARequest`. The case passed, and was removed.
The stand-in for a slow gateway in `TestPollWaitsOnlyForALostGatewayThatHasTheSameSlotsChanges` now repeats its report, as a real one does.
