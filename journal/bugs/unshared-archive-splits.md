# A folder that was not shared split the archive

## Found by

A review of the known issues, by a model.

## How it showed

Each machine had a folder of its own at the archive's path. After a failover the early segments were in one and the later ones in another. The shard was shown as healthy.

## Cause

The command succeeds in any folder that it can write to.

## Options

| Option | Why not |
| --- | --- |
| Look for the last archived segment in the new primary's folder | Retention may have removed it, and a standby can't check without knowing how the archive is pruned. |
| Have the operator make a marker | It breaks every archive of version 0.3, and a marker made on each machine proves nothing. |
| The first primary makes the marker, and tells its followers | Kept. |

## Fix

The first primary to use a folder puts an empty file there, named for the cluster, and names the folder in the mark. No command runs until a write quorum has that mark.
From then on a folder with no marker is refused, and standbys check theirs every second. A primary begins another folder only if the fleet file declares it, or if its own command changes while it leads.

## What failed

The marker's time was at first never renewed, so `find -mtime +7 -delete` took it and stopped the archive. The primary now touches it every ten minutes.

## Cost

One `stat` a second on each replica that archives to a folder. It is made with the server's rights, on a goroutine that a hung mount can't keep the guard waiting for.

## Lines

About 140 were added, in `archive/folder.go` and `server/archiveuser.go`.

## Test

`TestNoPrimaryArchivesIntoAFolderThatIsNotTheShards` and `TestAPrimaryMovesItsArchiveButNotIntoAnotherClusters`.
