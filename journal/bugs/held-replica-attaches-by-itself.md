# A held replica that was started by hand attached itself

## Found by

An outside check of version 0.3, by a model.

## How it showed

Agents failed to start a follower, and an operator held it and started it by hand. It then followed its primary, under the hold.

## Cause

A follower attaches under the token of the repair that started it, and took any unused token in its host's file for that. A start that failed leaves one.

## Fix

The host marks the environment of the processes that it starts, and any other run waits for a mend.

## Cost

Under a host of 0.2, a replica of 0.3 always waits for a mend.

## Test

`TestAReplicaThatIsStartedByHandAfterARepairFailedFollowsNobody`, in internal/lab/sim.
