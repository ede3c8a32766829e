# WAL-G could split the archive among folders that were not shared

With `WALG_FILE_PREFIX` naming a folder that each machine had for itself, a new primary went on archiving into its own, and no alert was raised.
No folder could then restore the shard. The manual left the check to the operator.

## Cause

Only the built-in archiver and plain copies had [the marker](unshared-archive-splits.md). pgBackRest needs none, since it refuses a folder
in which no stanza was made, and Barman's archivers write to no folder.

## Fix

The guard finds WAL-G's folder in the command, its `envdir` or its configuration file, and treats that like any other. The server passes on no variables
of its own. Where any other kind of storage is named there is no check, since a folder may then be a fallback that is meant to be local.

## Lines and test

99 lines were added and 2 removed. `TestWALGArchivesIntoNoFolderThatIsNotTheShards` failed without the fix. It uses a stand-in for WAL-G, and the real program was not run.
`TestWALGsFolderIsFoundWhereverItIsSet` has the ways to name the folder.
