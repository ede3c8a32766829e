# A cut of 3.8 s in a gateway's link deposed a sound primary

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

An outside check of [the wait for a paused gateway](lost-gateway-skips-stalled-poll.md), by a model. That fix had brought it.

## How it showed

A gateway session had peeked at a slot in an open transaction. Its link dropped packets for 3.8 s while another session polled. At 5.1 s the poll failed, and the shard failed over.

## Cause

The port waited 5 s for the gateway's report. TCP resends a lost one after about 0.2, 0.6, 1.5, 3.1 and 6.4 s, so any cut of over 3.1 s outlasted that.

## Fix

The port waits 11 s, which covers a cut of 5 s and as long again.
Refusing the waiting poll instead would save no failover: it has moved the slot by the time that the port learns of it.

## Cost

A poll behind a lost or paused gateway fails after 11 s instead of 5. A consumer that [gives up on a paused gateway](consumer-gives-up-on-paused-gateway.md) is exposed for that much longer.

## What stays open

After a longer cut, TCP's pause can outlast the wait though the link is back: a poll just after a cut of 30 s failed over. The port's probes can't tell that from a paused gateway, and the pause can reach 120 s, longer than a consumer waits.

## Test

`TestPollDoesNotOvertakeOneInAPausedGateway` and `TestPollWaitsOnlyForALostGatewayThatHasTheSameSlotsChanges` check the wait's length. What stays open is cases/open/long-cut-fails-over-later.
