# Too many clients got sound simdb data marked as damaged

## Found by

An outside check under stress, by a model.

## How it showed

On hosts limited to 1,024 open files, a crowd of clients left one replica after another marked as damaged. The shard stayed down after they had gone.

## Cause

The port took 10,000 connections whatever the limit. With no descriptor left, a directory could not be opened for its sync, and any failure there counted as damage. So did a failure to open a new segment, and any failure but a full disk to save the guard's state.

## Fix

`disk.IsDamage` lists what is damage: a bad checksum, a missing file, an I/O error, and a sync that the kernel tried and failed. Any other failure of a write shows as a full disk until it passes.
A frame whose sync failed for want of space or memory is removed and written afresh, never only synced again. After a rename, which can't be taken back, the replica waits for the error to pass.
A host that is short of files no longer concludes that a token is lost.

A database port's sessions get half of a process's files, connections that have not authenticated a quarter, and clients' and viewers' connections to an API port an eighth.

## Cost

With a limit of 1,024 files, a simdb port takes 512 clients and a PostgreSQL port 256. The shipped units' limit is far above where that matters.

## Test

`TestAShortageOfFilesIsNeverDamage`, `TestAWriteThatFoundNoMemoryIsMadeAfresh`, `TestAShortageOfFilesDoesNotSpoilAFreshCopy`, `TestAShortageOfFilesIsNoLostToken` and `TestClientsGetHalfOfTheFilesAtMost`.

## Wrong guesses

The first version also waited on a file that had been closed with its discarded store, which blocked the reseed. Seeds 436 and 457 of the simulation showed it.
