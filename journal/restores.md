# Backups, and a restore under the same name

## The problem

An operator who tried 0.3 could restore a shard only by hand, and only under a new name, with the whole fleet held meanwhile. There was no schedule, retention or alert.
The protocol also works against a restore: every rule keeps the highest log, and a restored log is shorter than the one that it replaces.

Figures here are from three shared cores, with data and repository on a tmpfs, PostgreSQL 15 and pgBackRest 2.45.

## Who takes the backups

| Option | For | Against |
| --- | --- | --- |
| an agent, with a record in a store | one view of the group | stops with that store, and the record can differ from the repository |
| a follower | spares the primary | pgBackRest must then reach the primary's machine too, by SSH or a server of its own |
| **the primary, by what the repository shows** | needs nothing else, and has no state to hand over | the primary's disk is read |

Nothing coordinates the shards. A hash of the name spreads them: of 2,800 shards in a window of four hours, each hour got over 600. A lock on a byte of one file paces a host.
pgBackRest can resume a backup, but its locks are local, and a deposed primary may still write to that folder. So a failover costs the backup under way.

The plan travels as declared settings, which gave it the trial, the enforcement and the hiding from viewers with no new code.

## How the new history wins

| Option | Why not, or why |
| --- | --- |
| A number for the history, in each position | Every comparison, witness and mark would change, and 0.3's parts would ignore it. |
| Restore into fresh replicas, and retire the old | Needs spare places, and gives every member a new name. |
| Cut the logs back, and swap data in behind the cut | A replica that was away would be rewound across a restore. A time in an ended history is no beginning of the present log. |
| Promote on one replica, and copy it to the rest | The shard is down for a whole copy, and agents would depose a primary with no quorum. |
| **Each member recovers by itself, unpromoted, and its whole log is given the reserved term** | The order of positions already prefers it. No other part of the protocol changed. |

Only the last was built. From the lock to the new primary's promotion took 592 and 634 ms at 22 MB, and 666 and 577 ms at 330 MB. The whole command took 4.6 and 5.2 s at 330 MB.
Its cost is that every member reads the repository, and needs room for a second copy, which keeping the old data needs anyway.

The simulation does not make restores, since simdb has no backups. `internal/repair` tests the order of the steps, and `TestBackups/RestoreOutlastsKills` kills every agent at each of them on real servers.

## What was wrong at first

- **`recovery_target_time` replays too much.** See [the bug](bugs/restore-replays-a-later-drop.md).
- **The newest timeline need not be the shard's.** A time before the last restore is on a branch that has ended, and a lost region may go on archiving. The ledger now lists its restores.
- **A failed `restore_command` passes for a missing file,** and the server then tries the parent timeline's segment. After a restore that segment exists, and goes on into the old history. So a failure now ends the server.
- **An empty folder was taken for a new repository.** On a machine where it was not mounted, that would have split the archive. The archive's mark now names the repository.

## A reseed from a backup

The first try put the backup's files where a whole copy looks for blocks to reuse. It was short, and safe by the copy's own hashes. It reused only 24 of 380 MB:
the backup is the primary's, the copy's source is a follower, and few of their pages were the same byte for byte. Hint bits are the likely cause.

The second recovers the backup to the end of the archive, as a restore does, takes the log's terms from the primary, and follows. A shard of 330 MB, from emptying the disk until the data was in place, in turn:

| | Seconds | From peers |
| --- | --- | --- |
| a copy of a peer | 2.33, 1.14, 1.12 | 330 MiB |
| the backup as blocks to reuse (an earlier run) | 1.94, 2.34, 1.86 | 308 MiB |
| the backup, recovered | 1.47, 1.27, 1.39 | 0.5 KiB |

Reusing blocks was no quicker than recovering, and spared almost nothing, so it is not kept. Here the backup was fresh. A day's WAL must be read twice and replayed, which a copy is spared, so `reseed` is off by default.
A shard with logical slots is always copied, since slots need older log and mapping files that the recovery does not keep.

## The rules in full

This is the detail behind [the manual](../docs/postgres-backups.md), as of version 0.4.

**The primary takes the backups.** It reads the repository and takes what is due, so backups go on with every agent and store down. Each shard's name picks its own moment
in the period or the window, and its own day for a full backup, which spreads a large group's work. A backup that a change of primary cuts short is begun again by the new one.
A backup counts as good once the archive has its WAL. One that finds a wrong page checksum is deleted, and reported as failed.

A repository that the shard has used and that now looks empty is not begun again, since it is most likely not mounted. If it is lost, declare another `path`.
One that holds another cluster under the shard's name is refused.

### Reseed from a backup

With `reseed: true`, a replica that is new or has lost its data recovers the last backup up to the end of the archive. It checks that the result is on the primary's present history, and follows from there.
Its peers give it only the log after that, which the primary keeps meanwhile. Use it where the repository is nearer than the peers, or copies are limited. A near peer is quicker, since it has no WAL to replay.

The replica copies a peer after all if the repository fails or gives no answer for 10 s, if the backup is of another history, or if the shard has logical slots. Its log says why. A term change always copies a peer.

### A restore

1. **Each member prepares the data beside its own.** It copies the last suitable backup and replays the archive up to the last transaction that had ended by then, while the shard goes on serving. That needs room for a second copy, and 512 MiB more.
   If the time can't be reached, the command says why, and nothing has changed. `--prepare-only` stops here, which is also the way to test a backup. `--cancel` deletes the prepared data.
2. **You type the name,** or give `--yes`.
3. **An agent takes the shard's global lock,** fences every write quorum, and has the members swap the data in. The pause does not depend on the shard's size, but the new primary replays what followed its last checkpoint.
   No other shard is held. The protocol says why the old history can't come back.
4. **Each replica keeps its old data** until `cellmend restore s0001 --discard-old`. A member that was away, and any observer, takes a whole copy, and keeps its old data too.

Without `--lost` it needs as many members as a failover does, but none of them needs any data. For a group, all shards are prepared before any is fenced. Each goes by its own primary's clock, so a transaction
that spanned shards at that very moment may be kept on only some.

| To | Do this |
| --- | --- |
| finish one that was cut short | Run the same command again. It uses what has been prepared, and passes over a shard that has been restored to that time, unless you add `--again`. |
| choose another time, or undo a restore | Restore again. A time names the data that the shard had then, even in a history that a restore has ended, for as long as the retention keeps that. Writes of the last second or so before the fence are only in the old data. |
| bring back a shard whose replicas have all lost their data | Give `--to latest`. That loses what was not archived: up to `archive_timeout`, if the archive was well. It is refused for a shard that takes writes. |
| bring back a shard whose machines are gone | Wait until `cellmend status SHARD` shows their replacements, and add `--lost`. With that you vouch that the members which do not answer take no more writes, since they can't be fenced. |
| read the old data | Copy `postgres/before-restore/TERM/data` out of the old primary's data directory. Start it as in the last three lines of this recipe. |

If the agent or a replica dies after the fence, the next term change brings the shard back by itself. It has the restored data if any replica that took it answers, and otherwise all of its old data.
The command finds out which, and tries again if it must.
