# A failover promoted the follower that was short of processors

## Found by

An outside check of the slowed timers, by a model.

## How it showed

With one follower starved and the other idle, the starved one was chosen in 3 of 3 runs. The shard then took 221 writes in 35 s, against 2,093.

## Cause

The ranking of candidates did not look at a replica's slack.

## Fix

A second of slack or more, and over four times the least in the cohort, counts against a candidate.

A primary that becomes short is still left where it is, unless it falls silent. Moving those is what failed hundreds over on the full fleet, since their load goes with them.

## Cost

None.

## Test

`TestFailoverPassesOverAFollowerThatIsShortOfProcessors`, in internal/lab/sim.
