# A failover could come before the only agent that knew of a revert

## Found by

A test. `TestRevertedFollowerIsNoticedByItsAgent` failed when another change moved the agent's watch by a second. On the code before that change, it failed at three of seven such offsets.

## How it showed

In the simulation only. The one follower with the last writes was reverted with its memory as its primary died, and another cell's agent committed a term without those writes.

## Cause

The follower's own agent had heard a later state, but its request had been lost with the machine, and it sent no other for up to 3 s. A term change showed the follower only
what its own agent and the other members had heard.

## Fix

agent/marks.go. A term change with no answer from the primary asks the members' agents for their marks, and step 4 shows them.

## Cost

Up to two more requests for each other cell in a failover, beside steps 1 to 3. A failover waits about 100 ms if a member answers and its agents are silent.

## Test

`TestRevertedFollowerIsNoticedWhereverItsAgentsWatchStands`, in internal/lab/sim.
