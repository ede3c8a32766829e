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

## The archive in full

This is the detail behind [the manual](../docs/postgres-backups.md), as of version 0.4.

### Commands that are accepted

A primary can die in the middle of a copy. Half a file under its final name would end every later restore, so a command runs only if it is one of these:

| Command | Example | Why it is safe |
| --- | --- | --- |
| the built-in archiver, or the library `basic_archive` | `cellmend-postgres archive /mnt/a %p` | A file gets its name once it is whole. |
| one call of pgBackRest, WAL-G or Barman, with no pipe, redirection or second command. Variables, `env` or `envdir` may come first. | `envdir /etc/wal-g wal-g wal-push %p` | The tool keeps its own repository whole. |
| a copy that tests for the file in one folder, and copies it there unchanged. It may run only `cp`, `mv`, `test`, `cmp`, `mktemp`, `sync`, `stat`, `mountpoint`, `sleep`, `true` and `false`. | `test ! -f /mnt/a/%f && cp %p /mnt/a/%f` | The guard checks each copy afterwards, and completes and syncs it, before the shard counts it as archived. |
| one that writes nothing | `true` | It archives nothing, as you asked. |

`apply` and `adopt` refuse any other command or library. One that is set by `ALTER SYSTEM` or `--set` is not run: the WAL is kept, and an alert says what to do.
The server's log then shows the command failing with exit code 127. Once you have corrected it, the archive goes on within about 10 s, with no gap.

### The folder's marker

A folder at the same path on two machines need not be the same folder. So the first primary to use one puts an empty file there, named `cellmend-cluster-` and the cluster's
system identifier. From then on a replica archives only into a folder that has that file. A standby whose folder lacks it raises an alert before it ever leads.
The primary renews the file's time every ten minutes, so a job that deletes old files leaves it alone.

| To | Do this |
| --- | --- |
| mend a folder that was not shared | Mount the shared one in its place. If a primary has already archived to the wrong one, first copy all its files, the marker too, into the shared one. |
| move the archive | Declare the new folder, or change the command on the running primary and then on the others. With `--set`, copy the marker there first. |
| reuse the folder of a cluster that is gone | Empty it, marker and all. A folder with another cluster's marker is refused. |

A tool's repository gets no marker. If WAL-G writes to a local path, make sure yourself that this is shared.

### Alerts

Each of these raises `database-alert`:

| Sign | Meanwhile | Remedy |
| --- | --- | --- |
| The archive has lacked a finished file for 10 s. | Every replica keeps its log from there on, whatever `--keep-log-mib` says. Commits wait before that fills the disks. | Mend the command, which fails, hangs, is missing or is too slow. |
| The command is not accepted, or its folder has no marker. | On a primary, the same. A standby only says that it could not archive. | See above. |
| A primary has `archive_mode` off, and the last one archived. | Every replica keeps its log. | Switch over to a replica that archives, and the archive goes on with no gap. To give it up instead, run `alter system set archive_mode = off` on the primary. |
| A segment that the archive lacks is damaged on the primary, both in its log and in `pg_wal`. | Every replica keeps its own copy. A restore stops before that segment. | Switch over to a replica that has it whole, and `replace` this one. |
| The archive refuses a file of an earlier primary. | Later files go ahead of it. After four refusals every replica sets a copy aside in `postgres/unarchived/`, and the primary offers it every 30 s. | Compare the archive's file with the copy, put the copy in its place if they differ, and delete the primary's copy. The other replicas' then go too. |

### Take a base backup

Take it from any replica. A standby spares the primary the load.

```sh
pg_basebackup -d "host=HOST port=PORT user=postgres" -D /mnt/backups/s0001/$(date +%F) --checkpoint=fast
```

That backup holds the WAL that it needs. One that relies on the archive instead (`-X none`, or `pg_backup_stop`) waits on the primary until the archive has that WAL. On a standby it waits only with `archive_mode = always`.
No backup ends until all that it holds has a write quorum, and `pg_basebackup` fails on a replica with damaged files.

Take a new one after `failover --accept-data-loss`, since a backup that has the waived writes does not restore. A shard that archived under version 0.1 needs a new one too.

### What a change of primary does

**Only the shard's own history is archived.** A file joins the archiver's queue only once it has a write quorum, so a command may upload all that is queued, as pgBackRest's `archive-async` and WAL-G do.
The guard checks each segment against its log before the command runs for it. For a tool or a command of your own, it also checks before the segment joins the queue.
So a restore has no write that a failover discarded, and a standby that is promoted by hand archives nothing. A file that has no place in that history, such as a standby's last segment of an old timeline, is passed over.

**The new primary archives what the old one had not.** A primary tells its followers what the archive has, and each keeps its log from the first file that it lacks.
The new primary may offer a file that is there already. Every accepted command copes with that. One of your own should succeed if the two files are the same.

**No two terms share a timeline.** Its number rises by one for each term, also for one that was abandoned or kept its primary. Each number that is skipped gets a small history file, so that a restore finds the
newest timeline, which is the live one. A promotion ends its first segment at once, and archives no `.partial` file.

- After the global store is restored, the next promotion skips at least 32 numbers, for the terms that the store has forgotten.
- After `failover --accept-data-loss` or the promotion of a site, the archive may have a lost term's history file, and refuse a new one of that name. Either will do, so delete the copy that is set aside.

**A server that is stopped leaves its running `archive_command` to finish,** even if its replica is restarted next, as in a `roll`. A process named `cellmend-postgres keep-commands` stays for as long.
A server that crashes, or is killed with its guard, does not. A rewind would rewrite the files that the command reads, so a deposed primary whose command runs for over a second more takes a whole copy instead.

Before Linux 5.9 the server logs "could not create archive status file" for each file, which does no harm.
