# `store reopen` gave up on a store that was slow for a moment

## Found by

A case that reopens the global store failed on crowded processors with "no member answers".

## Cause

The command made one attempt, and a request to a store may take 1.5 s. With the store's members paused for 1 s it succeeded, and with 2 s it failed, in version 0.3 as well.
An operator runs it straight after a restore, when the members are starting or electing a leader.

## Fix

It tries again for 30 s while a store is unavailable, as `apply` does, and says that it waits. A reopening is safe at any time, so repeating one of unknown outcome is safe too.
A longer limit on every request was not chosen, since agents rely on the short one to leave a member that is frozen.

## Cost

About 25 lines were added, and 5 removed. A store that is really down is reported as an error 30 s later than before, though the waiting line gives the cause at once.

## Test

`TestReopenWaitsForAStoreThatDoesNotAnswerYet`, which failed before.
