# A gateway that died with a poll's answer lost its changes

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

It was a known limit of [an earlier fix](gateway-cuts-answered-poll.md). A model wrote the case.

## How it showed

A consumer polled a logical slot through the gateway, and was slow to read. The gateway was killed. The consumer never got the change, and the slot had moved past it.

## Cause

The port took an answer for heard once the gateway's machine had it, and a gateway's death for its client's leaving.

## Fix

A gateway tells the port how many answers its client's machine has acknowledged, and the port passes a slot's position on only that far. A gateway ends TLS in good order only if its client has left.
Any other end with a poll unheard counts as one that [the port has swallowed](polled-changes-are-swallowed.md): the primary is deposed, and the next gives the changes again.

Taking the client's next request for the receipt had been tried, and undone. Killing the gateway then deposed a sound primary also when the consumer had every row, and a pool's idle session held every slot's position back without end.

## Cost

There is a new message from gateway to port. Both ends agree on it by ALPN, so either may run 0.2, and then the answer can be lost as before.
A gateway looks at a session every 20 ms while its client has not acknowledged all, and sends at most one report for each look.
A gateway's death costs a shard a failover if a poll is under way through it, or was answered within that time and the client's delay in acknowledging.

## Test

`TestAnAnswerThatDiesWithItsGatewayWasNeverReceived`, `TestAClientThatLeavesIsNoFailureOfItsGateway` and `TestAPortThatTakesNoReportsIsSentNone`. The case passed, and was removed.
