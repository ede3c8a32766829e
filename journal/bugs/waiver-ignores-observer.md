# A waiver discarded writes that a live replica had

## Found by

Outside checks of the core and of the operator's tools, by models.

## How it showed

`failover --accept-data-loss` lost 200 of 200 acknowledged writes that a running observer had applied. It lost as many that a member in the old
primary's cell had, whose disk was 20 ms slower than the others', just after it had named that member's log as the one to be kept.

## Cause

The waiver ran an ordinary term change, which stops waiting once its answers cover the record, asks no observer, and drops a source whose copy fails.
All three are safe only because a cover holds every acknowledged write. A waived cover does not.

## Fix

repair/waiver.go. The command sends the position and the replicas that it showed. The agent asks those and every registered replica, and fences and waits for all
that answer. The highest position that anyone showed or answered is part of the test of cover, so the fence, the choice of a source and the recheck all keep to it.

## Cost

A waiver waits for its slowest replica, for up to a step's deadline. It is refused while the longest log can't be copied: the operator must stop that replica to give it up.

## Test

`TestWaiverKeepsTheLogOfAReplicaThatNoQuorumNeeds` and `TestWaiverIsRefusedRatherThanLoseWhatItShowed`, in internal/lab/sim.
