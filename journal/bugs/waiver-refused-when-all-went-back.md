# No command brought back a shard whose disks were all restored

## Found by

An outside check of the core, by a model.

## How it showed

With all three data directories put back from images, the shard rightly stayed down. The waiver then named all three, and was refused for want of a member.

## Cause

A replica that is known to have lost data is awaited, and a waiver took each awaited replica out of the cohort and ignored its log.

## Fix

A waived replica that answers counts as unproven, and keeps its place. Its log may be the source.

## Cost

None.

## Test

`TestWaiverGoesOnFromTheLongestOfDisksThatAllWentBack`, in internal/lab/sim.
