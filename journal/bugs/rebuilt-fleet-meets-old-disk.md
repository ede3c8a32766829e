# An old fleet's disk overwrote the fleet that was made in its place

## Found by

A public report about another controller (Zalando's postgres-operator), which a model then tried on this one.

## How it showed

A machine that was off while a fleet was made again came back. Its replica's higher term won, and its log replaced the new shard's.

## Cause

A shard was known only by the fleet's name and its own.

## Fix

Records carry an id ([origin](../origin.md)). An agent hears nothing from a replica with another (agent/screen.go), replaces it as lost, and has its data set aside. Replicas and hosts refuse a change whose record has another.

## Cost

Two fleets that both have no ids, because 0.2 made them and neither has had a term change since, can't be told apart.

## Test

`TestRecordsOfAnotherFleetAreUnrelated` in internal/shard, `TestARecordOfAnotherFleetIsNotLearned` in internal/store, `TestAReplicaOfAnotherFleetIsRetiredAndNeverStarted` in internal/host, and `TestNothingIsHeardOfAnotherFleetsReplicaButThatItIsLost` in internal/agent.
