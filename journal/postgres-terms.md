# PostgreSQL across terms: a kept server, timelines and the archive

## A term that keeps its primary

Replacing a follower crashed the primary, since a term had to open a timeline, and only a restart can. That dropped its sessions, emptied its unlogged tables, and cost a crash recovery.

A fence needs the *log* to stand still, and the log is the engine's. So a suspension stops only the intake. The server writes on, its commits wait for an acknowledgement that does not come, and the
port holds the other answers. The next term begins where the log stopped, on the same timeline, and what the server wrote meanwhile is that term's. If another replica is chosen, it is a tail to be cut.

Over eight changes of policy on a busy shared machine, one writer's longest pause was 7 to 15 ms.

| Problem | Options | Choice |
| --- | --- | --- |
| The log may be ahead of the server's sync | sync the log; or wait for the stream to bring the early records | Wait. It costs no write, and keeps the rule that the stream vouches for every early record. |
| Version 0.1 takes each era for a timeline | a field that it ignores; or a format version that it refuses | Refuse. With the field it would name the wrong term for its position. Only a ledger with a kept era has the new version, and agents keep a primary only when no replica is of 0.1. |
| The guard ends the term a moment before it suspends | | A failed confirmation used to drop the clients at once. It now does so 3 s after the last good one. |

A standby's sessions were also dropped at its promotion. Their answers are held until the term has a quorum anyway, so they now stay, unless replay stands still.

## Timeline numbers

A server takes the number after the last that it knows. A primary that died unheard of therefore shared its number with the next, whose history file the archive then refused for good.

| Option | Outcome |
| --- | --- |
| The timeline is the term | Terms have 64 bits, and an epoch is a time in seconds. |
| A count of promotions in the record | Exact, but an agent of 0.1 drops a field that it does not know. |
| Ask the archive, as a plain server does | There may be no `restore_command`, and a failover must not wait for an archive. |
| Add the terms that have passed to the last timeline | Kept. A new epoch skips to a round number at least 32 on, since the terms before it can't be counted. |

The server is steered to its number by history files for those between. A restore needs them too, since `findNewestTimeLine` stops at the first that is missing. Each describes a branch from the cluster's first record, which a
running standby declines.

A follower of 0.1 looks only for the next number, so the ledger gives each skipped one an empty era. With a build that skipped three numbers at each promotion, a replica of 0.1 followed four switchovers, one
of them to itself, with no copy.

## The archive

A server archives only its own segments, so those that a deposed primary had not reached were never archived. A restore then ended early, with no error.

| Option | Outcome |
| --- | --- |
| Force `archive_mode = always` | Three copies of each file, and the manual's command fails on two. A replica made by a whole copy still lacks the backlog. |
| The engine runs the command | Loses `archive_library`, `pg_stat_archiver`, and the wait in `pg_backup_stop`. |
| Wrap the command | It must be pinned, so `ALTER SYSTEM` would stop working, and tools that check it would fail. |
| Send the archive's mark with the log, and edit the archiver's queue | Kept. |

The mark is always a little stale, so a new primary offers a file or two that are there already. The manual's command can't tell that from an outage, and the archiver never goes past a failure. So such a file is withdrawn, and
believed to be archived only after four refusals with an accepted segment between each two. An outage gives no successes, and history files do not count, since a full archive might still take those. That belief lost data: the outside check made an archive refuse one
inherited file for 35 s while it took the others, and a restore then stopped at the gap and reported success. A command that failed half the time at random did the same. Never giving up would keep the log for ever under the
manual's command. So the four refusals now only set the file aside, where it is kept, offered again and reported.

Three smaller faults were found by reading the server's source and the stopping path:

- A restore falls back to the parent's segment while the child's first is missing, and may replay a cut tail. A promotion now ends that segment at once.
- Stopping a server signals the archiver's process group, which cuts a `cp` short. The archiver alone is now killed first.
- Standbys got history files with another comment than the server writes, which a command that compares would refuse.

Leaving a stopped server's command to finish had a cost that we missed, and the outside check found. `pg_rewind` truncates and rewrites each WAL file in place, and a command
that copied just then archived an empty segment: 6 times in 6 with a command that waits before it copies. Killing the command could leave half a file, and waiting for it
would let a hung archive stop a repair. So the engine waits a second, and then takes a whole copy, which only unlinks the old files.

### Silence, and false success

The alert read `pg_stat_archiver`, which counts no command that hangs, dies of a signal or is not installed. It now goes by the age of the oldest file that the archive lacks, which needs no list of causes.
A primary with `archive_mode` off used to drop the mark with a line in its log. We first also alerted on each standby whose setting differed from its primary's. That stopped the very `roll` that turns archiving on, since it waits for health
between hosts. Nor would it have been enough: a rewind copies the new primary's settings to the old, and then all agree. So only the primary alerts, and it keeps the mark and the log, so that nothing is lost meanwhile. It lets go
if the last primary's files had turned archiving off too, or if `off` is written while it leads.

With `archive_mode = always`, the primary's own refused segments were withdrawn by marking them done, and a base backup took that for success. Removing the status file instead would keep a backup waiting for its last segment, but
it looks at no other, and trusts the queue's order. So the server's own files are never withdrawn, and `always` needs a command that accepts a file twice, as it does on a plain server.

### Refusals that piled up

One unconfirmed file held the mark back, so each later primary offered every file after it again, and again after each success. The archiver runs the command three times for each, with a second between, and oldest first: nine such files
stopped it for 22 s. The mark now also says which later files were taken and which refused. Refused ones go back one at a time, when the queue is empty or after four successes, and the archiver is woken from its sleeps.
After eight switchovers a few seconds apart, with a command that takes 0.5 s and never overwrites, the archive was whole 12.6 and 16.4 s after the last, against 44.5 and 21.3 s before (two runs each, alternately, on three busy cores). The three changes were not
measured apart. A mark travels only with a record, so an idle shard's is still stale. Writing one for it would keep `archive_timeout` switching segments for ever.

`TestFollowerKeepsItsLogUntilTheArchiveHasIt` failed now and then on a slow disk. An archiver that has failed three times sleeps for a minute unless a new segment wakes it, and the test waits a minute. With 4 s more of outage, the
archive resumed after 57 s. The engine now wakes the archiver every 4 s while files are owed.

## Long records

With the limit of 15 MiB gone, a record of 40 MiB committed in 1.5 s. One of 900 MiB caused a failover twice. First the primary fell silent, with 2.8 GB in use: we put that down to copying the record to add its header, and it ended when the copy went.
Then the stream stood still while the record was written to the log, which passed for a stuck WAL sender. It is now written and synced 8 MiB at a time, and each step counts as progress. It commits in 16 s on a busy machine, and each guard's memory peaks at twice
the record. Passing it through files would bound that, but the engine's interface has a chunk as one slice.

## Failed syncs

The log refuses every sync after a failed one. The damage is also marked in a file, with no sync: a restart would otherwise read the lost bytes from the kernel's cache, and the mark lasts at least as long as that cache does.

## When a kept server was stopped after all

Moving a follower to another cell still crashed the primary. The change asked whether every joining replica could do without a whole copy, but of the answers
from before it had waited for them, when the new replica was empty. It now asks just before the fence. Three more ways to the same crash turned up:

| Case | Cause | Change |
| --- | --- | --- |
| The cure of an abandoned term | It asked to keep only a primary that still led, and a suspended one does not. | It always asks. A guard that is not suspended takes no notice. |
| The only eligible follower is dead, and is moved or replaced | The new replica could confirm no primary, so nobody told it that it needed a copy, and the term change made one. | An empty, parked replica asks for its reseed, and step 0 waits for reseeds that are under way. Our first try had only the wait, and changed nothing. |
| A slow sync at the fence | The suspension gave up after 1.25 s. | It has a promotion's 10 s, and so has the new term's first quorum before sessions are dropped. |

A suspended primary that gave whole copies would close the last case, a member whose own cell can't reseed it. But such a copy ends beyond the fenced log, so its replica could not count in step 3.
