# An agent whose clock was far off misjudged a term's age

## Found by

A model, while it [looked for uses of the wall clock](fast-clock-voids-timed-hold.md).

## How it showed

In the simulation, with agents' clocks an hour off, moves in a row formed no streak, so nothing spaced them out.

## Cause

The age was one agent's wall clock less another's.

## Fix

An agent counts from when it first saw the term, on its monotonic clock. For a term whose beginning it did not see, it goes by the replica that has had the record for longest, which each reports from its own monotonic clock.
The wall clocks remain only if every replica that answers has restarted since, or runs an older release.

## Test

`TestAgentsWhoseClocksAreFarOffKnowThatATermIsYoung` and `TestAgentsThatStartWithClocksFarOffKnowThatTheirFirstTermIsYoung`.

## Cost

An agent that hears of a term late takes it for younger than it is. A status has one more field, which older programs ignore.
