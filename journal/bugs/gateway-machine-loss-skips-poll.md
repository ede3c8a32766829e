# A poll that was lost with its gateway's machine came after later changes

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

An outside check of the core, by a model.

## How it showed

A gateway had the answer to a poll of a logical slot when its machine was lost. The consumer connected again, and got later changes for 150 s before the shard failed over and gave the missing one.

## Cause

A lost machine ends no session until TCP's keepalive gives up. The port held a poll only behind sessions that had ended.

## Fix

A poll's answer also waits while another session, through a gateway, has an unheard poll of the same slot, until that gateway's machine has sent any packet since this poll.
The kernel probes that machine each second. After five probes or retransmissions with no answer the port cuts the session, which counts as [a gateway's death](gateway-stop-loses-poll.md).

Waiting until the other poll has been heard would be simpler. But a consumer that reads a `peek` through a cursor, and advances the slot in a second session, would wait for itself without end.

## Cost

A poll waits up to about 1 s while another session has an unheard poll of its slot through a gateway, or one in an open transaction. From then on, that session ends after 10 s without a packet.
Beside an open transaction that had peeked, each poll [took 1 s](open-peek-slows-every-poll.md).
The slot's name comes from the server's filter, so this takes Linux 5.5 or later.
Probes showed neither a paused gateway nor one that was lost with its window closed, so [a gateway's own reports](lost-gateway-skips-stalled-poll.md) have mostly taken their place.

## Test

`TestPollWaitsOnlyForALostGatewayThatHasTheSameSlotsChanges`.
