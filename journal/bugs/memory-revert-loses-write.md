# A revert with memory that nobody heard of can lose a write (an assumption)

## Found by

The design's own review of its protocol, by a model.

## How it showed

In the simulation, the only follower that acknowledged some writes is reverted just as its primary and its agents die. The failover goes on without those writes.

## Why no fix is possible

Every part that answers is then in exactly the state that it would have if the follower had only paused at the snapshot, and the writes had never been made. In that history the shard must fail over.
Only a counter outside the machine could tell the two apart, and it would have to be raised before every acknowledgement.

Put as a proof: take two histories. In the first, follower A is snapshotted, acknowledges a write w with primary P, is put back, and P and A's agents die. In the second, A only pauses at the snapshot, nobody writes w, and
the same parts die. Each survivor has the same state and gets the same messages in both. A controller that fails over in the second does so in the first, and loses w. One that does not has given up failing over after
a pause. A hypervisor's generation id would tell them apart only where the hypervisor supplies one.

So it is listed among the assumptions in docs/promises.md.

## Test

`TestARevertThatNobodyHeardOfIsCaughtAsALoss` plays the first history, and shows that the assumption is needed.
