# An idle gateway session that has used a cursor goes on reporting (open)

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

An outside check of [the repeated reports](open-peek-slows-every-poll.md), by a model. They had brought it.

## How it showed

500 idle sessions had each committed without closing a cursor. They cost 11,400 packets a second and 41% of a core, against 1,500 and 8%, on a busy machine.

## Cause

A gateway does not read requests, so it takes each cursor for one `WITH HOLD`, which may have a poll's rows.

## Why it stays

No fix was tried. A gateway that guessed wrong would fall silent with an unsettled poll, and cost a failover.

## Test

cases/open/idle-cursor-sessions-keep-reporting.
