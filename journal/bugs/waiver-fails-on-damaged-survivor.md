# A waiver could not bring back a shard whose only survivor had damaged files

## Found by

An outside check of the core, by a model.

## How it showed

Two machines were lost, and the third replica's files were damaged. Every `failover --accept-data-loss` failed with "unfit to copy".

## Cause

An empty replacement ranked above the damaged replica as leader, and could get files only from that one, which gives no copy until its damage is accepted.

## Fix

Under a waiver with no replica fit to copy, only one that has data may lead.

## Cost

None.

## Test

`TestAWaiverLetsADamagedSurvivorLeadAndNotAnEmptyReplacement` in internal/repair. A first test, in the simulation, could not show it: there an empty replica can be given a log with no files.
