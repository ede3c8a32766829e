# A replica's slow first start made its host search every process

## Found by

A profile of a start on one core.

## How it showed

Hosts spent nearly a third of their time reading command lines in `/proc`, while the replicas that they had started waited for the processor.

## Cause

A replica with no lock file is looked for by its command line, in case the file was deleted. A new replica has none until its program has begun, and agents ask about it all that time.
So the slower the start, the more its host took from it, at nine times its weight.

## Fix

The host makes the lock file before it starts the program.

## Cost

None. Single starts of 135 replicas on one core took 30 s before, and 26 s after, which is within their noise.

## Test

`TestAReplicaHasALockFileBeforeItsProgramRuns`, in internal/host/daemon.
