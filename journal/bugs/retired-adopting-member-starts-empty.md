# A shard started empty after `apply --retire` had dropped its adopting member

Found by a model, as the remainder of [an earlier fix](adopting-member-made-an-observer-starts-empty.md).

## How it showed

`adopt` was ready, and a second `apply --retire` left its replica out. The shard began empty and writable beside the old server.

## Cause

`--retire` may name a whole group, and counted as consent to giving up an adoption that the command never mentioned.

## Fix

Before it retires a replica of a shard that has no record, `apply` asks that replica's host, which looks for the directory that `adopt` makes. If that is there, `apply` refuses, and says how to give the adoption up.

## What stays

If the host is down, or runs an earlier release, `--retire` still counts as consent. A lost machine must not keep a new shard from starting, and nothing else knows of its adoption.

## Test

`TestApplyRetiresNoReplicaThatIsAdoptingDataForANewShard`, and the case of this name.

## Cost

Two new fields in the host's messages, and a new refusal.
