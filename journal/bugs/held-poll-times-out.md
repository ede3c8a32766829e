# A long poll that the port held could time out after its slot had moved

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

An outside check of PostgreSQL's clients, by a model, from the code. It was reproduced in a test.

## How it showed

A poll's answer of 20 MB waited for a write quorum, and its statement was cancelled meanwhile, as by `statement_timeout`. The consumer got an error, and the next primary did not give those changes.

## Cause

The port holds 4 MiB, and then the server waits for it in mid-statement. The error counted as the poll's whole answer.

## Fix

An error after such a stall ends a poll's session, so it counts as [swallowed](polled-changes-are-swallowed.md).

## Cost

A failover, as for any swallowed poll.

## Test

`TestPollThatFailsWhileThePortStallsItIsGivenAgain`.
