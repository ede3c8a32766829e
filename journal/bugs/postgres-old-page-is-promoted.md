# A PostgreSQL replica led with an old page, commit log or visibility map

## Found by

An outside check, by a model.

## How it showed

One page or file of a standby was put back, zeroed or halved, and a switchover went to it. The shard was shown as healthy. A balance of 777 read 100, all of 200 rows were gone, or 100 deleted rows were back.

## Cause

The guard knew only each file's length, its pages in use and its last changed page. It read only main forks, and only after a start and once a day.

## Fix

- Each page has a *stamp*: where its last record begins. Its own LSN must be later.
- Each page of `pg_xact` and `pg_multixact` has a *tally*: which entries the log has given, and a sum of them. Later entries do not disturb that.
- A visibility map may claim only what the table's page bears out. To claim less is harmless, and so is any free space map.
- A running server never replays what followed its checkpoint. So the guard follows the log up to where the server is, and reads from its shared memory which buffers are dirty. Any other page must be in its file.
- A file is read again when its change time, its map or its stamps change. A promotion, a copy and a rewind first read what is due.
- Stamps and tallies go along with a copy, and outlast a rewind. They are dropped if a waiver has cut the log that they rest on, and ignored once an operator has accepted damage.
- Data from a backup is read once as it is prepared, so it begins with its list of pages in use.

## What failed, and wrong guesses

- One digest of LSNs for a range of pages can't be kept from the log, since a record does not give the LSN that it replaces.
- Not every record that names a page leaves its LSN in the file. A primary does not write a page for a hint's image or a map's bit, a hash index names pages only to lock them, and a sorted GiST build of version 15 writes before it logs.
  For the same reason stamps are not learned from the files, which differ between replicas.
- A primary's checkpoint does not wait for a multixact that has only been logged, so those are judged one checkpoint later there.
- The rest between two readings was at first 50 times the time by the clock. On a crowded machine a harmed page then went unread for over a minute.
- A row's lock clears a standby's frozen bit only if the primary had it too, so that bit is checked only against the rows' makers.

A tester, a model, found four faults in the first version:

- SP-GiST empties a recycled page and logs nothing, so sound primaries were called damaged. An LSN of 0 is now accepted in any index's page.
- An image of a map's page was noted for each of the 32,672 pages that it describes. A hundred new databases took each guard to 1 GB.
- A cancelled `DROP DATABASE` leaves pages unwritten, for which `release` refused the replica. A database that the catalog does not list is now forgotten.
- Data from a backup had no tallies. Each start now learns from `pg_xact` the statuses of transactions that had ended before its checkpoint, which also serves adopted and upgraded data.

A damaged primary was now deposed so soon that `cellmend backup` followed the failover and said nothing of the damage. It now fails, with the cause from the history.

## What can't be closed

- The server reads a page without asking the guard. If that comes before the guard's next reading, a client gets the old page. A primary's image of it is [now mostly kept out of the log](primary-passes-on-a-harmed-page.md).
  Replay of a later record can give a page that lost a change since the checkpoint a new LSN.
- Without checksums, nothing but a second replay could say what a page's body should be.

## Not done

The buffers of `pg_xact` and `pg_multixact` are not read, so under a running server those are judged only up to its checkpoint. `pg_commit_ts` [came later](commit-times-are-unchecked.md).

## Cost

The guard keeps 8 bytes for each page that the log has changed, which is 1 MB for each GB. Extents of over 8 MiB are stored less often, which keeps that much more log. Changed files are read with about 2% of a core.
A promotion took up to 5 s longer, until [that limit was removed](promotion-skips-its-check.md). On four crowded cores and tmpfs, four runs of `cellmend switchover` went from 0.2 s to 0.4 s on an empty shard, and from 0.24–0.45 s to 0.4–1.4 s after a load of 256 MiB.
Write throughput was not measured.

## Test

PostgreSQL's own regression scripts ran for eight minutes on each of versions 15 and 18, amid other load, checkpoints, crashes, copies and moves, and no replica was called damaged. That run missed the fault with SP-GiST.

`oldpages_test.go`, and the cases `postgres-old-page-is-promoted`, `postgres-old-commit-log-is-promoted`, `postgres-old-visibility-map-revives-rows`, `postgres-zeroed-page-is-promoted` and `postgres-shortened-file-is-promoted`.
