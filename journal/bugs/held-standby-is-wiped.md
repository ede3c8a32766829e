# A guard replaced its own data, under a hold too

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

An operator held a standby and moved a file aside. About 2 s later its whole directory had been replaced, with nothing in `history`. When both standbys lost a file,
each stopped acknowledging for its copy, and the primary, with no write quorum, cut both copies off.

## Cause

The engine took a base backup by itself, with no token, lock or limit, and knew nothing of the other standby.

## Fix

The engine only reports. The new fault `files-damaged` has an agent reseed the replica, which keeps acknowledging until the write quorum can spare it.
A standby that has replayed WAL from elsewhere also keeps its data until a repair is ordered.

## Cost

A reseed takes the log too, and needs the cell's store. Repeated copies are spaced by the agent's back-off, not by the engine's, which grew to six hours.

## Test

`TestDamagedFilesAreNeitherCopiedNorPromotedNorReplacedUnasked` in internal/postgres, and `TestFollowersWithDamagedFilesAreReseededInTurnWhileWritesGoOn` in internal/lab/sim.
