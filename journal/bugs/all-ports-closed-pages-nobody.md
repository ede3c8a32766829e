# A shard whose database ports all closed was called serving

## Found by

An outside check of the operator's reports, by a model.

## How it showed

A firewall rule reached all three machines of a shard. No client could write, and there was no fault and no alert.

## Cause

A closed port counted only while some other member's was open, since a fleet may always keep its replicas from those ports.

## Fix

It also counts if a follower has got in to a member's port earlier in its run. The shard is then down, with `not-serving`. The primary still moves only to a member whose port is open.

## Cost

A new rule that keeps only the replicas from each other's database ports is reported as an outage, until they restart.

## Test

`TestShardWhosePortsAllCloseIsReportedAsNotServing` in internal/lab/sim.
