# `--if-lost` said that a shard would stop, and it failed over

## Found by

An outside check, by a model.

## How it showed

With members in cells a, a, b and c and k=2, the loss of c was said to stop the shard. Agents moved its primary to b, and it went on.

## Cause

The report held that a primary is never deposed for want of followers. Under `cross-cell` it is, if another member would have a write quorum.

## Fix

The report applies that test too. A drain is still refused there, since it would not move the primary beforehand.

## Cost

None.

## Test

Two more shapes in `TestIfLostForetellsWhatLosingACellOrAHostDoes`, in internal/lab/sim.
