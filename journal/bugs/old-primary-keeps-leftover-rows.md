# A former primary rejoined with stray pages, and deleted rows came back

## Found by

An outside check, by a model.

## How it showed

A primary was killed in the first moments of `VACUUM FULL`, `CLUSTER` or `CREATE INDEX`, and rejoined with no rewind. The next table that its successor made had 100 rows on the others, and 1,980 there.
The shard was shown as healthy, and that replica could lead.

## Cause

The server makes and fills a new relation's file before it flushes the WAL. That WAL died with it, and so did the record that reserves OIDs. The logs were equal, so nothing was cut.
The successor gave the same number out again, and replay of a creation keeps a file that is there already.

## Fix

No server replays the record that makes a relation while its data has anything under that number. The guard reads the log ahead of the server in any case.
Before each start it empties the files of the creations that are in the log since the redo point, and later it does so just before it feeds each one. It leaves out a file that an earlier record has yet to remove, or [whose record the server already has](torn-log-empties-a-live-table.md).
So it does not matter whether a crash, a copy, a rewind or an earlier release left the stray file.

A restore replays the archive with no guard. So each promotion also draws 16,384 OIDs in the background, and the numbers of stray files in that primary's backups are not given out again.

| What can reach the disk ahead of the WAL | What makes it harmless |
| --- | --- |
| a new relation's main fork and its segments (`smgrcreate`, `bulk_write.c`) | emptied |
| its free space and visibility maps | emptied |
| an init fork, which has each start empty a logged table of that number | removed |
| a main fork under a new unlogged table's number, which keeps the server from leaving recovery | removed |
| a stray file in a template, which replay of `FILE_COPY` copies | emptied in the clone once replay has made that, or in the template before a start |
| a new database's directory (`copydir`) | Replay of `FILE_COPY` removes it. `WAL_LOG` logs the creation of each file. |
| pages of zeros at a file's end | The server takes them for unused, as after any crash. |
| a dropped database's directory, removed before the record | The mark that makes it invalid is flushed first. |
| the status of a transaction that was never logged | It can't say committed, and a promotion passes over those IDs. |

Pages in shared buffers, two-phase files and relation maps are written only after their WAL. The callers of `log_smgrcreate`, `smgr_bulk_start_*` and `copydir` were listed from PostgreSQL's source.
The rows from the database's directory on are from a model's knowledge of that source, and have no test here.

## What was rejected

- Removing, as a term is closed, each file that the guard's list of lengths lacks. That list has no empty or unlogged files, and can be lost, so a mistake would delete a table.
- Removing a stray file under a running server. The check takes the removal of a table's file for damage, so it is emptied in place.
- Passing over OIDs alone. Nothing bounds what a crash may have drawn, and OIDs wrap around.

## Still open

A replica on which an earlier release has already merged stray pages into a live table, and made a restartpoint since, is not found. Only a reseed cures it.

## Cost

A restart replays in full the relations that were made since the last checkpoint. Each promotion uses 16,384 OIDs. No time was measured.

## Test

`TestANewTableInheritsNothingFromStrayFilesOfItsNumber` and `TestAPromotionPassesOverTheNumbersThatACrashMayHaveUsed`.
