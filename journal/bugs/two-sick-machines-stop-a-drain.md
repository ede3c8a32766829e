# A sick machine keeps its primaries while a follower's machine is sick too

## Found by

A model, in the logs of [a run on 32 machines](../full-size-with-nodes.md).

## How it showed

One machine lost 61% of its time to the hypervisor. It was called sick for three minutes before the load began, and kept all 31 of its primaries. Once the global store had died, they could not move.
The clients that had only those shards got 8% of their writes acknowledged.

## Cause

A member could take over only if it had a write quorum with no sick machine in it. These shards' followers were on the same two machines. One was well, and the other lost a quarter of its time, in bursts.
So the sick follower could not lead, and the well one had no such quorum.

## Fix

When the primary's own machine is sick, a follower on another sick machine counts toward the new quorum, if it follows and its own disk is quick. Each commit waits for a sick machine either way, and a follower has far less to do.
The new primary's machine must still be well and have room. A primary that leaves a machine that is only crowded still needs a quorum with no sick machine.

## Test

`TestSickMachineIsDrainedThoughAFollowersMachineIsSickToo`, in the simulation.
