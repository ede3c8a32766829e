# A poll overtakes one in a paused gateway that has a large batch behind it (open)

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

An outside check of [the wait for a paused gateway](lost-gateway-skips-stalled-poll.md), by a model.

## How it showed

A consumer pipelined a poll and 20 MB of inserts, and its gateway was paused. 8 s later another poll got later changes at once. The first came only after the gateway was killed.

## Cause

No report can pass a request that is stuck or has come in part, so the port then counts any packet, and a paused gateway's kernel answers probes. That kernel also goes on sending what it had been given.

## What was tried

A build counted only data, and [only when heard twice](late-reports-let-poll-pass.md). The case still failed, probably since the batch was still arriving.
And a sound gateway whose client had stopped in the middle of a request then cost a failover. It was not kept.
A fix needs a question that only the gateway's process can answer, outside the session's stream. That is a new protocol, and was not built.

## Test

cases/open/batch-lets-poll-pass-paused-gateway.
