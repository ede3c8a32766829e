# A term change could go by a `trust-reboots` that had been removed

## Found by

A model, by reading. The simulation then showed it.

## Cause

The plan took the setting from the agent's copy of the spec, which can lag. The request that takes the shard's lock brings the newest spec, but only its mode was looked at again.

## Fix

A plan that relies on the setting is dropped before the fence, unless the spec still has it once the lock is held.

## Test

`TestTermChangeFindsThatRebootsAreNoLongerTrustedAsItTakesItsLock`, in internal/lab/sim.
