# A short pause slowed the next failover

## Found by

An outside check, by a model.

## How it showed

After a pause of 0.85 s, a primary that fell silent cost 3 to 5 s.

## Cause

The pause filled every sample of the round trip, by which followers time their patience.

## Fix

Calls that overlap count once: see [short-of-processors.md](../short-of-processors.md#a-pause-must-not-slow-the-detector). On a busy machine, ten such outages then took 1.12 to 1.53 s.

## Cost

None.

## Test

`TestAPauseDoesNotDelayTheNextFailover` in internal/lab/sim.
