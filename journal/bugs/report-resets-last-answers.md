# A gateway's report cut off a slow client's last answers

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

An outside check of the core, by a model. It came with [the reports](gateway-stop-loses-poll.md), and was in no release.

## How it showed

A client pipelined 40 queries of 200 kB each through the gateway, and read slowly. The server ended the session after the last, for a Terminate or for `idle_session_timeout`.
The client got 23 to 35 answers. If the last was a poll of a logical slot, its changes were lost for good.

## Cause

The port closed its socket with answers still in its kernel. The gateway's next report made that kernel reset the connection and discard them. The port had seen no failure, so it passed the slot's position on.

## Fix

A port ends only its writing to a gateway that reports, and reads on until that gateway leaves. The gateway ends TLS in good order once its client has the port's last words.
So a gateway that dies in between is noticed too, and a poll that it had is given again.

## Cost

Such a session keeps its place at the port, though no backend, until its client has read everything or left.

## Test

`TestASlowClientHasItsLastAnswersAfterItsServerHasLeft` and `TestAGatewayThatDiesAfterTheServerHasLeftHasDroppedItsSession`.
