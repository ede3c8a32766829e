# What a PostgreSQL replica's start costs

A killed standby took 205 ms to stream again on an idle lab, where a plain server starts in 55. When many start at once the processors are full, so only less work helps.
`perf` over one start, and over 20 at once on four cores, gave these costs.

| Step | Processor, ms | Change |
| --- | --- | --- |
| `postgres --version`, which loads all of the server's libraries | 18 | The version is taken from a packaged directory's name. A start that fails still asks. |
| `pg_config`, a shell script on Debian, run twice | 15 | It runs once, and not at all if `postgres` is on `PATH`. |
| The confinement's trial and the server's own walls, each a run of this program | 27 | The process enters its walls while packages are still being initialized, at about 4 ms and not 9. The walls are the same. |
| Looking for includes, by a pattern over every comment of `postgresql.conf`, several times | 8 | Only lines that begin with the word are matched. |
| Parsing the postmaster's mappings at each probe | 6 | They are parsed only if the name that is sought is there. |
| Sending a new WAL receiver its whole first segment, since no probe had said yet what was replayed | 8 in the guard, and more in the server | The receiver waits for the first probe. |
| `syncfs`, in the server's start | little, but 230 ms of waiting on a busy disk | It comes later. |
| The first reading of every page, the walk of the directory, and logins to the templates | about 50, after the start | None. |
| The postmaster's libraries and shared memory, and its first children | about 70 | None. |

## The sync

A killed server may have left writes in the page cache that replay does not repeat, such as a cleared bit of a visibility map. So they must be on disk before replay's starting point moves past them.

| Option | Result |
| --- | --- |
| Skip it at the first start after a boot | Rejected on paper. It does nothing for a killed server, and needs a stored mark. |
| Sync only the files that have changed lately, or have dirty pages | Rejected on paper. Dates go by a clock that can step, and a clean page may still be in the disk's cache. |
| Answer the server's call at once, and sync 10 s later, or when its first checkpoint begins | Chosen. The filter of system calls already stops each listing of a directory, and each checkpoint lists `pg_logical/snapshots` before it writes the control file. |

The first version answered with no sync at all. But replay writes pages, and one could then have reached the disk before its WAL, where `pg_rewind` would miss it after a power cut. So `pg_wal` is synced before the answer.
A standby can shut down cleanly with no restartpoint, and its next start then asks for no sync. So every run owes one, whether its server asked or not.

## Measurements

The gain has not been shown. The only comparison was one run of each build, on four cores with about a third of their time stolen, and its difference is within the noise.

| On a tmpfs, ms | Before | After |
| --- | --- | --- |
| one killed standby streams again, at the median of nine | 452 | 434 |
| twelve at once | 1,562; 1,809 | 1,678; 1,491 |
| processor for each of those | 518; 586 | 546; 493 |

By the profile the changes take out some 55 ms of a start's 400 of processor. The later sync was not timed by itself, and a lab of hundreds of new shards on one disk was not traced.

## A former primary starts once

Its server used to start at once, to be killed when the tail was cut some 100 ms later, and to start again. If it had replayed the tail to disk by then, the cut took a rewind.
It now waits for up to 0.4 s, or 2 s on a swamped machine, until its replica leads, is cut, or takes a later term's records. That is the most that a shard which was lost whole pays.
The wait comes after the check of its files. Before that, a tail which drops a table would make them seem damaged once it was cut.

| 30 old primaries return to one disk, on four cores | All follow, s | Rewinds |
| --- | --- | --- |
| `1cc90d75` | 11.4 | 11 |
| with the wait, and cheaper readings of small files | 9.0 | 0 |

Each is one run of `cases/slow/postgres-many-rewinds`. In a profile of twelve, the servers took about half of the processor time, mostly to replay and to end the old processes, and the guards about a third.

Replay tries to create each file that it touches, and the filter of system calls stops each try. With 6,000 tables, the guard spent 0.3 s on reading the process's title for those. It now remembers the startup process. That was not timed afterwards.

## What is left

A new replica takes 72 MB, of which 48 are three segments. Its `pg_wal` then grows to 256 MB, which the relay needs on a primary. That setting is on the server's command line, so a standby keeps as much.

The log that a crashed standby replays is bounded only by its primary's checkpoints, that is by `max_wal_size` and `checkpoint_timeout`. A tighter bound means more checkpoints, and so more images of pages in the log.
