# A host's clock that stepped back hid its hung replicas

## Found by

A reading of the code, by a model.

## How it showed

In a test, a replica whose start lay an hour ahead of the clock had an uptime of 0. An agent restarts a silent replica only once it has run for a while, so it would have waited that hour.

## Cause

The uptime was the age of the replica's lock file, by the wall clock.

## Fix

It is the process's age by the kernel's clock since boot. That costs one read of /proc for each question to a host.

## Test

`TestAReplicasUptimeGrowsAfterTheClockHasSteppedBack` in internal/host/daemon.
