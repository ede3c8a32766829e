# A cut-over stopped writes for as long as archive_command hung

## Found by

An outside check of backups and adoption, by a model.

## How it showed

The shard took no write for over 60 s, until the command returned.

## Cause

A server's shutdown waits for its archiver to empty the queue.

## Fix

A late archive is refused beforehand. Otherwise the archiver is killed 5 s after the last checkpoint, its command is left to finish, and [its queue is set aside](adopted-backlog-never-archived.md).

## Test

`TestAdoptionRefusesALateArchiveAndNeitherWaitsForNorDropsAFreshBacklog`.
