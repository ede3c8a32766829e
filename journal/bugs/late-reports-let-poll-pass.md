# A stopped gateway's resent reports let a poll overtake the one that it had

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

An outside check of [the wait for a paused gateway](lost-gateway-skips-stalled-poll.md), by a model.

## How it showed

A gateway's link dropped packets for 2 s with a poll's answer on it, and the gateway was paused or killed meanwhile. The slot's next poll got later changes first.

## Cause

The port took the arrival of bytes for proof that the gateway ran then. Its kernel resent the old reports once the link was back.

## Fix

The gateway must be heard twice since the poll, the second time at least 50 ms after the port noted the first. What is resent comes together.

## Cost

A poll beside another session's unsettled one waits 0.2 s instead of 0.1, and 2 s instead of 1 if that session has a request stuck.
By reading, old bytes that [take longer to arrive](batch-lets-poll-pass-paused-gateway.md), as over a link with a round trip above 50 ms, can still count twice.

## Test

`TestAReportThatComesLateDoesNotShowThatItsGatewayRuns`.
