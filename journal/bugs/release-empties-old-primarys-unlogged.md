# Handing back emptied the unlogged tables of a primary that still ran 0.2

This is how 0.3 stood. [Peers of 0.2 are now refused](../protocol-level.md), so the code for them is gone, with the tests that this page names.

## Found by

An outside check of the operator's tools, by a model.

## How it showed

The upgrade's roll leaves a primary with unlogged tables where it is, and so on 0.2. After `hold`, `host stop-replicas` and `release`, the tables were empty, and nothing said so.

## Cause

The clean shutdown is in the replica's own process, and a replica of 0.2 ends its server as a crash would. By the time of `release` the rows are gone, so it can't help.

## Fix

`host stop-replicas` shuts such a server down itself. It freezes the replica first, which would otherwise start the server again as a standby, and kills it afterwards.
It ends every session, since a shutdown waits for a logical consumer. It freezes the archiver, since the segment that the shutdown finishes has no write quorum, and lets a running `archive_command` finish.
A server of 0.2 is known by having no `archive_library` among its arguments.

The first attempt failed with 450 sessions: their last words filled the log's pipe, which the frozen replica no longer read, and the server was killed after two minutes. The command now empties that pipe.

## Cost

Such a primary is silent, not closed, during its last checkpoint, and what it logs then is dropped. If the command is interrupted then, the replica stays frozen until it is run again or an agent repairs it.

## Test

`TestStoppingAnOldPrimaryKeepsItsUnloggedTablesAndArchivesNoMore`. With the programs of 0.2, six writers and a consumer, on PostgreSQL 15 and 18, the released server had every acknowledged row, logged and unlogged.
