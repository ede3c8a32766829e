# A shard that was down for want of answers paged nobody

## Found by

An outside check under stress, by a model.

## How it showed

The machines of a primary and a follower, or of all three members, fell silent. `status` said DOWN, and `cellmend_longest_outage_seconds` stayed 0. With all three silent, `faults` had no line for the shard.

## Cause

The gauge had a test of its own: the age of certain faults in one agent's view. One cell can't tell this outage from being cut off, so it has no such fault. A fault's age also starts again with each term.

## Fix

console/outages.go. While an agent's own replicas leave a shard in doubt, it merges every agent's view each 2 s, and times whatever `status` calls down. The gauge is the longer of that and the old figure. The merged view adds the report `members-silent`.

## Cost

An agent with a shard in doubt asks the others for their digests every 2 s, in place of 15, or less often if merging is slow. Such an outage pages after about 15 s, not 10.

## Test

`TestEveryShardThatStatusCallsDownIsAnOutageThoughNoAgentHasAFaultForIt` and `TestAShardWhoseMembersAreAllSilentHasAFaultOfItsOwn` in internal/console.

## Wrong guesses

Counting `cover-out-of-reach` as an outage would page from any cell that is cut off, while the others serve.
