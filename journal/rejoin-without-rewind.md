# Rejoining without a rewind

An old primary of 2 GB took 29 s to follow again, for a tail of 520 bytes. It replayed its WAL, shut down, ran `pg_rewind`, and replayed the same WAL again.
Any cut below what the server might have replayed marked its data as diverged, though a server writes a page long after its record.

## The design

`Cut` kills the server, reads the tail from the guard's log, and looks on disk wherever the tail could have left a mark. If it finds none, the files are as
a crash just before the tail could have left them. It then zeroes the tail in `pg_wal`, and only after that cuts the log. Nothing new is stored: at each step
the data fits the log that still has the tail, so a crash in between needs no recovery of its own.

| Option | Result |
| --- | --- |
| Keep the server from starting until the tail's fate is known | Rejected on paper. After a whole shard's power cut that fate is to be promoted, and the wait would be part of the outage. |
| Start at once, and kill the server at the cut | Chosen, with [a short wait](quick-starts.md#a-former-primary-starts-once) first. A large server has not got far by then. A small one may have replayed the tail, so the argument must cover what replay writes. |
| Accept a marked page if an earlier image in the log covers it | Not built. It needs a reading of the log since the checkpoint, while the replica follows nobody. |
| Fetch only the marked pages from the primary | Not built. It would turn most of the remaining rewinds into a few reads, and is the next step. |

## The argument

It was checked against the source of PostgreSQL 15 and 18. The guard's log has all that `pg_wal` does, and may have more, so its tail names every change that can be on disk.
If `pg_wal` goes on past the log, the data is rewound.

| On disk | Why it shows nothing of the tail |
| --- | --- |
| Pages of tables, indexes and sequences | Each that the tail names is read. It must be missing, all zeros, or have an LSN at or before the cut. |
| Torn pages | Each of those must also have the right checksum. A cluster with no checksums is always rewound. |
| Hint bits, and an index's dead marks | A commit of the tail can be hinted on a page that the tail does not name. But `wal_log_hints` and `full_page_writes` are pinned, so each page that is written after a checkpoint has an image after its redo point. Replay puts an image from before the cut over the page, whatever that holds. One in the tail names the page, and gives it a later LSN. |
| Hints set by a standby | It sets them with no record, on pages that replay has dirtied, so the same images cover them until a restartpoint passes those. It hints a commit only once its minimum recovery point has passed that. So if that point is past the cut, the checkpoint must be the one that this process saw when the server stopped leading. A hint of an abort is right in any case, since what was running at the cut has aborted. |
| The visibility map | A record that sets a bit names the map's page and the table's, and gives both its LSN. A bit that was cleared too early only costs a look at the page. The first version refused such records, and autovacuum then cost 22 of 30 old primaries a rewind. |
| The free-space map | It is advice, and no file is shorter than it says. Its pages are named by images for hints, and are checked like the others. |
| Commit statuses | Each transaction and subtransaction that the tail ends must show as running in `pg_xact`. A record that adds or removes a page there takes the rewind. |
| `pg_subtrans` | Each start zeroes it from the oldest running transaction on. |
| Commit timestamps | Data that has any is rewound. |
| Multixacts, two-phase files, relation maps, databases, tablespaces, a changed parameter, a switch, a rewrite's mappings | None of their records is on the list. |
| Replication origins | A checkpoint stores them as it begins. A commit that names one takes the rewind. |
| Slots and logical snapshots | They follow the WAL with no record. Data with a user's slot or any snapshot is rewound. |
| New files | A crash can leave one with no record too, and replay [makes way](../internal/postgres/rebuild/strays.go) for any later relation of that number. |
| Extended files | They gain pages of zeros, as after any crash. |
| Truncated and dropped files | A truncation, or a commit or abort that lists files, takes the rewind. |
| Unlogged relations | A record that names an init fork takes the rewind. Their other forks are emptied at any start in recovery. |
| The control file | Its checkpoint must be before the cut, and it must not be that of an unfinished copy. A minimum recovery point is moved to the cut, with one write in place as the server makes it. |
| The archive's queue | A segment of the tail that has a status there takes the rewind. |

A tail of over 64 MB, or a look that takes over 2 s, is left to the rewind too.

## When a rewind is needed

`pg_rewind` fetches each page that was changed since the last checkpoint before the fork, so the replay before it only made the control file say "shut down".
The guard now writes that itself, with the end of `pg_wal` as the minimum recovery point. It does so only if that WAL is of one timeline, and has no later checkpoint
and no truncation. Otherwise the server replays first, as before. It also does if the tail is long or
[shortens a file](bugs/dropped-table-in-a-tail-costs-a-copy.md), since it is then not killed at the cut.

The files are then synced once. They used to be synced again as they were measured, and a third time by [the server's start](quick-starts.md).
Those that the rewind left alone are synced too, since the server that crashed may have left writes in them.

## Measurements

All were taken on four cores of a crowded machine, with up to 40% of their time stolen, and mostly beside another lab. Each is one run.

| | Before | After |
| --- | --- | --- |
| 2 GB under load: the old primary shows a new write, s | 35.7 | 4.6 |
| there: a killed standby does, s | 15.2 | 13.5 |
| 30 old primaries on one disk, while a vacuum's records still took a rewind, s | not run | 15.0 with 25 rewinds, and 21.2 with 22 |
| the same since, beside a build, s | not run | 20.9 with 5 rewinds |

The goal of 10 s for 30 was missed in these runs. In the one run that was watched the processors were full, and the rewinds took 6 to 10 s each in all three.

`cases/slow/postgres-rejoins` loses a primary amid statements of some 35 kinds, and then compares every replica's rows and indexes. Its servers have 2 MB of buffers, and often
evict them or make a checkpoint on purpose, so it needs a rewind far more often than a real shard would. No replica differed.

| Server | Fault | Rounds | No rewind | Rewind | Copy | No tail |
| --- | --- | --- | --- | --- | --- | --- |
| 15, with every rewind replaying first | kill | 60 | 28 | 29 | 3 | 0 |
| 15 | kill | 150 | 70 | 66 | 14 | 0 |
| 18, with `cellmend.commit_wait=guard` among its settings | kill | 42, the last not compared | 18 | 22 | 2 | 0 |
| 18 | power cut | 60 | miscounted | | | |
| 15, with a vacuum's records accepted | power cut | 67, the last not compared | 52 | 12 | 0 | 3 |
| 15 at `590aa022`, on one core | kill | 207 | 55 | 149 | 1 | 2 |
| 18, on one core | power cut | 50 | 23 | 26 | 0 | 1 |

With the look at the files taken out, it failed in its seventh round, and in a later try in its sixth. Of the two copies that were traced, one came from a tail that had dropped a file, which the check of lengths
takes for a loss, and the other from [a bug](bugs/recycled-wal-costs-a-copy.md).

In one more run under load on two crowded cores, an old primary of 2 GB took 32 s to show a new write, where a killed standby took 7. That is not traced.
