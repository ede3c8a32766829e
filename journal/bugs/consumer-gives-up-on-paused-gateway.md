# A consumer that gives up on a paused gateway loses its poll's answer (open)

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

The work on [the wait for a paused gateway](lost-gateway-skips-stalled-poll.md), by reading. The case then showed it.

## How it showed

A gateway was paused for 3 s during a poll. The consumer closed its connection, and the gateway went on. The next poll got only later changes.

## Cause

The gateway tells the port that its client has left. A client that leaves of its own accord loses its answer, as on a plain server, and the port does not know that the pause made it leave.

## What was tried

That wait saves the answer only if the slot is polled again and the gateway stays paused for all of it. Nothing more was built.
Counting each client that leaves with an unreported answer would let any consumer that is killed in a poll depose a sound primary.

## Test

cases/open/consumer-gives-up-on-paused-gateway.
