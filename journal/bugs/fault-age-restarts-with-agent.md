# A fault's age started again with its agent

## Found by

An outside check, by a model, which also saw the history out of order.

## How it showed

Restarting a cell's agents in turn put off the alerts on age. `history` showed each entry's start, and was sorted by its end.

## Cause

An agent keeps nothing on disk, and dated a fault from its own first sight of it.

## Fix

An agent that starts takes the ages of open faults from the others, which also keep its own last digest (console/ages.go). The text of `history` and the dashboard's timeline are sorted by the time that they show.

## Cost

The age still starts again if an agent takes over 10 s to find the fault again.

## Test

`TestAFaultKeepsItsAgeWhileItsAgentsRestart` and `TestHistoryIsWrittenInTheOrderOfTheTimesThatItShows` in internal/console.
