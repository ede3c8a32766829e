# One slow sync kept `rebalance` from a host for good

## Found by

`TestRunbook/upkeep/1-rebalance`, on an overloaded machine.

## How it showed

`rebalance --replicas` moved no primary to a new host that led nothing, and gave no reason. The log has no figures for its disks, so the cause is inferred: nothing else leaves a host out in silence.

## Cause

No primary goes to a replica whose syncs take over 50 ms. An idle follower makes no more syncs, so it kept the figure of its last one.

## Fix

An idle replica whose figure is bad times its disk again, after 4 s and then ever less often. `rebalance` and `roll` name a host that they left short, and the runbook's scripts run `rebalance` again only when told that.

## Cost

One small sync now and then on a slow, idle disk.

## Test

`TestAnIdleReplicaFindsThatItsDiskIsQuickAgain` in internal/guard, and `TestNothingMovesToASlowDisk` in internal/console/upkeep.

## Wrong guesses

The first version had a timer of its own, which ran under load too. That changed the order of events in the simulation's move-needs-a-stuck-follower.json, and one of its seeds then broke progress: with one member's syncs at 1.5 s and large packets lost to another, the move ends on a primary whose only follower is the slow one. That weakness is still there.
