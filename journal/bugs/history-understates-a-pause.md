# The history understated a pause, and did not say what it waited for

## Found by

An outside check, by a model.

## How it showed

"Writes paused 23ms" stood for a MySQL outage of 28.5 s. After an outage of the global store it read "writes paused 28s", with steps that added up to 0.3 s.

## Cause

The clock stopped at the announcement, before the database had applied its backlog. The steps began with the last attempt. A restore had no figure, and a switchover's left out its hold on transactions.

## Fix

The pause ends when the new primary takes writes, and each wait is a step. Until the end is known there is no figure. [Timing a pause](../timing-a-pause.md) has the design.

## Cost

A term change is stored twice, and its webhook waits up to 1 s.

## Test

`TestAPauseEndsWhenTheNewPrimaryTakesWrites`, `TestTheHistoryNamesWhatAFailoverWaitedFor` and the rest of `opening_test.go` in internal/lab/sim. `pauses_test.go` in internal/console.
