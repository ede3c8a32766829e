# A primary passed a harmed page on to its followers

Found by a model, as the remainder of [an earlier fix](postgres-old-page-is-promoted.md). A read of such a page is still open.

## How it showed

A primary's disk put a page back as it was before an acknowledged update. A client changed another row of it before the guard had read it again. The update was gone from every replica.

## Cause

The server logs a page whole with its first change since a checkpoint, and each follower puts that image in the place of its own.

## Fix

The image still has the LSN of the page's previous change. Before a record enters the log, the guard compares that with the page's stamp, for tables and B-trees.
If the page is older, and no later record has cut its file short, the log takes nothing more and the disk counts as damaged. The shard fails over, and the client's commit is never acknowledged.

## What failed

The first version passed over an image while the checker's lock was held, so as never to stall a commit. On a crowded machine it missed one run of six.
The stamps now have a lock of their own, which is never held across I/O.

## Why the window can't be closed from the log

A statement may read the old page and change only another, as `INSERT ... SELECT` does, or just answer its client. The server logs no reads, so that log is the same as a sound server's that was given the old value.
The page's checksum is right too. Only a check within each `read` of the server's could tell, which needs a file system of our own or a trap to the guard on every read.
`cases/open/primary-reads-a-harmed-page` shows it.

These pass too, until the guard reads the file again: an image under `wal_compression`, a zeroed page, other kinds of index, a page whose lost change the guard has yet to read in the log,
one whose older version is itself newer than the checkpoint, and a record that a primary writes just as it is fenced.

## Test

`TestAPrimaryKeepsTheImageOfAnOldPageOutOfItsLog`, and the case of this name.
About 4,800 statements on versions 15 and 18, amid truncations, vacuums, checkpoints and changes of primary, raised no false alarm.

## Cost

The guard looks at each record's blocks once more before it is acknowledged. That was not timed. Such a primary is deposed even if no sound replica can take over.
