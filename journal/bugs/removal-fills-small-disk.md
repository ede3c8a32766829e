# `remove` and `rebalance` chose bad hosts, or never finished

## Found by

Outside checks, by models.

## How it showed

`remove` filled a small disk, and hung on a host whose unit was stopped. A removed host that reconnected kept its old primary, and shards stayed degraded for good. `rebalance` sent primaries back to a slow disk.

## Cause

Placement counted replicas, not bytes or speed. The command waited for a retirement that only the stopped host could make. A host did not register again after its removal, and a dead agent's last report never lapsed.

## Fix

A host refuses a copy that it has no room for, and slow disks get no primary. The command does not wait for a host that is down. A host that reconnects registers again, and a newer report overrules an old one.

## Cost

A host needs free space for a quarter more than the shard's data.

## Test

`TestSpaceThatIsPromisedToOneCopyIsNotGivenToAnother`, `TestARemovedHostThatReconnectsRegistersItsReplicasAgain`, `TestAReplicaThatOnlyADeadAgentRemembersDegradesNoShard`, `TestNothingMovesToASlowDisk`, and the runbook's script upkeep/3-remove-host.txt.
