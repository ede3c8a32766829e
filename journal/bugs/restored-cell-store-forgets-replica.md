# A registration that was refused was never tried again

## Found by

An outside check of the core, by a model.

## How it showed

A cell's store was restored from when a replica's name was on another host. The live replica ended up unregistered, and nobody restarted it.

## Cause

The registrar did not read the result of its conditional write.

## Fix

It reads it, and tries a refused entry again every 2 s. Agents also hold back the entries from before a restore until their host has registered again or has gone (store/stale.go).

## Cost

An agent that starts just after a restore still believes the old entries, and may replace an observer needlessly.

## Test

`TestARegistrationThatWasRefusedIsTriedAgain` and `TestAReplicaThatOnlyABackupListsIsNotBelievedWhileItsHostLives` in internal/store.

## Wrong guesses

That trying again was enough. Meanwhile an agent believed the old entry, found nothing on that host, and replaced a sound observer.
