# A consumer that stalled on a large answer held its slot's next poll, and a sound primary was deposed

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

Two outside checks, by a model.

## How it showed

A consumer polled 20 MB through a sound gateway, and stopped reading. Half a minute later another session polled that slot, got no answer in 10 s and gave up, so the shard failed over.

## Cause

[The wait for a silent gateway](gateway-machine-loss-skips-poll.md) took for granted that keepalive probes its machine each second. Linux sends no keepalive at a closed window. It sends window probes, at intervals that double up to 120 s.

## Fix

At first a poll did not wait for a gateway whose window is closed, which [let it overtake a lost one](lost-gateway-skips-stalled-poll.md). Now such a gateway is heard by its repeated report.

## Cost

That of [the repeats](open-peek-slows-every-poll.md).

## Test

`TestOnlyAGatewayThatRunsIsReachedAtAClosedWindow`.
