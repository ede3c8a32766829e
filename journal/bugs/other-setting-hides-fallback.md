# A change of a sound setting ended the alert of a server that had fallen back

## Found by

A model's reading of [the same fault with a size of WAL](wal-size-change-hides-fallback.md), as a lead. A test then showed it.

## How it showed

A server had fallen back from a new `shared_buffers` and a misspelt library together. Another change of `shared_buffers` counted as the correction, which ends the alert.

## Cause

The earlier fix spared only the two sizes of WAL.

## Fix

The report ends once each setting that the server's error blames has been changed: one that it names, or of whose value it quotes an item, as it does a library.
If it blames none, each but the sizes of WAL must be changed. A restart that succeeds ends it in any case.

## Cost

If the error blames several settings or none, correcting just one leaves the alert until the restart that it asks for.
A server names only its first fault, so a second one is reported at the next start.

## What became of it

The guess at which setting is to blame has gone with [the fallback on copies of the files](postgres-standby-misses-p1.md). `TestStandbyThatDoesNotStartWithANewSettingRunsWithItsLast` checks that a change of another setting leaves the alert.
