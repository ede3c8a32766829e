# Telling a hole in pg_wal from its end

A primary's data may reflect any record that its server has synced. When that server stops, the log takes the rest from `pg_wal`, and [a hole there was taken for the end](bugs/deleted-wal-file-split-the-replicas.md).

## Options

None of the rejected ones was built.

| Option | Verdict |
| --- | --- |
| Go by how far the server was last seen to have synced. | Kept, since it is proof and costs nothing. But it is up to 2 s old, and dies with the guard. |
| Look for WAL after the hole. | Kept for later segments. Within one segment a power cut leaves such gaps by right, and a deleted last file leaves nothing. |
| Have the routine check of files compare each page with the log's end. | Rejected. A follower's log soon grows past the page, and nothing can tell it then. |
| Read all pages at the end of a term. | Rejected, since a fence would wait for that. |
| Note the end in the ledger, and read the files that may be ahead before the next start of the server. | Kept. It needs no evidence from `pg_wal`, so it also finds an end that was zeroed or put back. |
| Mark the data lost. | Rejected for `files-damaged`, which keeps the data for an operator if no other replica is left. |

A server writes no buffer before its records. So a page beyond the log's end was written after the last moment at which the server had synced no further than that end, and only files with a later date are read.
That moment is the last probe if the guard has lived, and otherwise the start of the last checkpoint.

Some pages are ahead by right, since a relation that is being built is written with no wait for its records. So each find is put to the catalog, like any other doubt about a file.
A rewind has no catalog to ask. It notes the pages beyond the WAL that `pg_rewind` will read, and fails if one is still there afterwards, unless the source has never written it and it can be made blank. The page that lengthens a hash index is written in the same way, and is known by its content.

## Cost

A former primary's server, and one that is restarted in its term, starts only after a look at the date of each file, and a reading of those with a late one. After its guard has died, those are all that were written since the last checkpoint began.
Its log follows and acknowledges meanwhile, and no fence or promotion of another replica waits. `release` refuses a primary that died while it built a relation whose pages are ahead, until the replica has run again.

## What is left

A checkpoint that has only begun can mark a commit of the hole in `pg_xact`, which has no LSN. That is found if its transaction has changed a table since the last redo point.
An older one [is found by the lists of running transactions](bugs/old-transactions-commit-hid-in-a-hole.md).
A standby that takes no session can't be asked about an unfinished index, so it counts as damaged (`cases/open/unfinished-index-costs-a-whole-copy`).
The reading trusts files' dates, so a clock that is set back while the guard is down can hide a file from it.

## The other engines

This was read in their code, and not tried. MySQL's server is derived from the log, and its tables carry the set of GTIDs that they reflect. Each start and probe of a follower compares that with the log, so a transaction that the log lacks is found whatever became of the binlog.
simdb has no pages. Its state is rebuilt from a snapshot and the log, and a log that does not continue the snapshot, or has entries after a bad one, is damaged.
