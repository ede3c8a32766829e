# A MySQL gateway gave out a follower as the primary

## Found by

A tester, a model.

## How it showed

A gateway could reach the replicas but not the agents, and the primary moved. Every new session went to the old primary, missed acknowledged rows, and got error 1290 for a write. That did not mend itself.

## Cause

The gateway took any greeting for proof of the role in its record. PostgreSQL's ports check the role that a gateway expects, but a MySQL server speaks first.

## Fix

The port puts its shard and role after the version in its greeting. The gateway takes that off, and treats a replica in another role as one that does not answer, so it searches the replicas for a newer record. The term is not needed: a deposed primary's lease already stops its answers.

Rejected: the greeting's reserved bytes, which the protocol wants to be zero, and a question from the gateway, which a replica that has yet to be upgraded would take for a bad login.

## Cost

A direct client sees a version such as `8.4.2-cellmend-s0001-primary` in the greeting. `VERSION()` is as it was. Both the gateway and the replica must have the fix.

## Test

`TestAStaleRouteGivesNoReplicaInAnotherRole` in internal/mysql/gateway.
