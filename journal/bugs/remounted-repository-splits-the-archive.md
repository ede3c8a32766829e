# A confined primary archived into the volume beneath a new mount

Found by a tester, a model. A regression from [the confinement](../confined-servers.md).

## How it showed

The repository of declared backups was moved to a new volume at the same path, on a machine whose mounts are private. The server went on archiving to the old one with no alert, and a restore lacked a row that had been called archived.

## Cause

The guard compared its view of the folder with the server's only for a plain folder and for WAL-G.

## Fix

It does so for a declared repository in a folder too. Nothing is then archived, the WAL is kept, and an alert asks for `cellmend roll`.

## What stays

The guard does not know the folder of an archive command that it can't read, such as pgBackRest with a configuration of the operator's own.

## Test

`TestAPrimaryDoesNotArchiveIntoARepositoryThatItsServerSeesOtherwise`, and the case of this name.

## Cost

A few calls of `stat` for each segment.
