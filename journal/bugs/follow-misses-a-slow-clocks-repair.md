# `history --follow` left out the repairs of an agent whose clock was slow

Found by an outside check, by a model.

## How it showed

With one cell's clocks 30 s slow, its repair was in `history`, but `history --follow` never printed it.

## Cause

The command asked only for entries that were dated at most 10 s before the newest.

## Fix

Each answer names the slowest clock among the agents, and the command's window goes back to 10 s before that.

## Test

`TestTheHistorySaysHowFarBackANewEntryMayBeDated`, `TestFollowGivesEachEntryOnceThoughAClockStepsBack` and the case `follow-misses-a-slow-clocks-repair`.

## Cost

`history --json` has one more field. While a clock is slow, each poll fetches that much more of the history.
