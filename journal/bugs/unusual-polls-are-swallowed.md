# A poll in a pipeline, a cursor, a replication session or a session with a hidden log could lose changes

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

The author of [the first fix](polled-changes-are-swallowed.md), a model, who listed these as its limits. They were reproduced in tests on real servers.

## How it showed

A consumer's `pg_logical_slot_get_changes` had moved its slot, and a switchover came before it had the rows. The next primary did not give them.

## Cause

The port passed a slot's position on too soon, in four ways.

- It took any `ReadyForQuery` for the answer to all that the backend had done, though in a pipeline that may be at work on a later request.
- It took one for a whole answer though the rows lay in a cursor, or in an insert that had yet to commit.
- It took every decoding in a replication session for a stream.
- It learns of a decoding from the server's log, which a superuser's session can hide.

## Fix

A pipeline counts as answered only up to a moment whose requests have all had their answers. Command tags say whether a transaction or a cursor may still keep rows.
Only `START_REPLICATION` counts as a stream. In a session that names either log setting, or has one as a default, every command counts as a poll.

An outside check of this fix, by a model, found two faults in it. A statement with the tag `SELECT` can write, through a function or `CREATE TABLE AS`, and all 100 changes were then missed.
So the guard also asks whether the transaction has an ID. And a role with no privileges that showed `log_min_messages` could get a sound primary deposed, so only a role that may set it counts now.

A function that hides the log by itself, in a session that never names the setting, needed [another way](function-hides-poll.md).

## Cost

The port reads each query's text once more. A superuser's session that only shows one of the log settings also waits for a write quorum before each later answer, and can cost a failover if it leaves while that is held.
A consumer that polls through a cursor, and never ends its transaction, keeps the positions from being passed on.

## Test

`TestPollWhoseRowsAreCutOffIsGivenAgainHoweverItWasSent` and `TestPollBehindAnotherRequestOfAPipelineIsGivenAgain`. The first eight forms failed without the fix. `TestOnlyARoleThatMayHideTheLogIsSuspectedOfIt`.

## What was ruled out

Counting a poll as answered only outside a transaction would hold the positions back for ever for a driver that never commits. Reading the settings from the backend's memory misses `SET LOCAL`.
