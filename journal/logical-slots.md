# Carrying logical slots

A logical slot is a file on one server, and no part of the WAL. So every move of the primary cost its consumer the changes that it had not read.
A `roll` under `pg_recvlogical` showed it: the roll reported success, and the consumer got "replication slot does not exist".

## Options

Only the last was built. The others were ruled out by argument.

| Option | Why not |
| --- | --- |
| The server's own `sync_replication_slots` | Only from 17, only for slots made with `failover`, and a standby must stream from the primary's server, which here none does. |
| Patroni's way: copy the slot's file to each standby, restart that, and keep advancing the copy | The restart ends a standby's readers whenever a slot is made. Each standby decodes all the WAL. A new slot is unsafe until its copy is there. And it relies on `hot_standby_feedback`, which a standby that is away does not give. |
| Keep the slots in a shared catalog, as the access rules are | A row for each change of position, in a catalog that a stuck slot stops from being vacuumed. Each such write also moves the consumer, and so causes the next. |
| Keep them in a logical message | Consumers would see them, and followers would have to search the WAL for them. |
| Send them with the log's chunks, and plant them at a promotion | Chosen. It is the same on 15 to 18, standbys do nothing, and a follower has the slot on disk before it acknowledges the chunk. |

A state is published only once the WAL that it speaks of has a write quorum, so no cut can undo it. Its body changes at most every few seconds, and costs a follower one sync.
The confirmed position moves all the time, so it is kept in memory. An older one only repeats changes.

A position moves only with a chunk. Writing a record to send it would move the consumer again, for ever, so a quiet shard's last changes may come twice.

## What a slot needs

The file is not enough. Each row below was taken out in turn, with the test that then fails, on 15. Three of the five gave a wrong answer and no error.

| Without | The consumer got | Mechanism |
| --- | --- | --- |
| the catalog as of the published state | `two three` for `one two three` | The consumer had moved on, a vacuum removed the row that said that the table was published, and the primary died before it published again. So a physical slot of the guard's holds `catalog_xmin` at the published state, and moves only after a later one is out. |
| the snapshot file at the restart position | nothing, for one row | With no snapshot the server builds one, and passes over the transactions that were open meanwhile. The file travels with the slot. |
| the mapping files of a `VACUUM FULL` on the catalog | an empty value for `two` | Replay writes them, but a standby with no slot removes them at its next restartpoint. The guard keeps links to them. The primary lists their names, so a replica knows if it has missed one. |
| old WAL | an error | The log is kept from the oldest restart position, a copy takes that too, and a promotion puts it back in `pg_wal`. |
| holding the answer to a slot's creation | "does not exist" | The server logs a new slot's start, which the port already watches the log for. The answer then waits for a record that carries the slot. |

The hold could have been a logical copy of the oldest slot. That needs two spare slots to move, holds WAL too, and can be invalidated. The relay's own slot goes with its connection, which would leave a gap.

## When it can't be carried

Each replica reports the slots that it could keep, and a change that can wait goes only to a member that has all of the primary's. A failover can't wait, and plants such a slot as
invalid. That is better than leaving it out: some consumers make a missing slot anew and skip the gap, the existing alert for lost slots names it, and dropping it ends the alert, with no new command.

A primary of 0.2 publishes nothing and holds nothing, so its slots stay behind once, at the upgrade, and [a planned move waits until they are dropped](bugs/old-primarys-slots-left-behind.md). [postgres.md](postgres.md#a-slot-that-the-primary-left-behind) has what becomes of those.

## Cost

A server reads slots only as it starts, and a restarted standby replays from its last restartpoint. A shard with no slot pays nothing. These are the longest pauses in writes, in seconds, from
`go run ./experiments/pggateway -slot`: medians of three, on 15, on three cores of a busy machine.

| Primary | No slot | A slot |
| --- | --- | --- |
| killed | 0.38 | 0.80 |
| frozen | 1.42 | 1.86 |
| switched over | 0.34 | 0.90 |

Single switchovers took 4.0 s with 0.45 GB of WAL since the last checkpoint, and 6.3 s with 1.1 GB. With 20 million small records to replay, and six busy loops on the three cores, a failover had not ended after 50 s. A `CHECKPOINT` before a planned move leaves little to replay.
I had expected only the restart to matter. The replay also outlasted the announcement's deadline, so `switchover` failed although its target went on to lead. It now waits while that recovery advances.

Two ways round the replay were not built.

- **Keep the slots on the standbys**, and restart only if one is missing. Each advance decodes from the restart position, 15 to 30 s back, so a standby would read the WAL several times for each slot.
  The promotion would still need a last advance, and from 16 the primary's hold would have to lag, or replay would invalidate the copy.
- **Promote first, and then shut down cleanly.** That writes the dirty pages instead of replaying them. But any query can prune the catalog between the promotion and the shutdown, so the standby would need a hold first.
  A server whose `wal_level` is too low would still need the restart beforehand.

## The rules in full

This is the detail behind [the manual](../docs/postgres-logical.md), as of version 0.4.

- **A change may come twice**, as after a plain server's crash. A slot's position travels with the log, so it goes back by about 0.1 s, or on a quiet shard to before the last write.
  A consumer that starts from its own last position, as a subscription does, gets nothing twice.
- **A consumer streams, or peeks and advances.** Either way the slot moves only as far as the consumer says.
- **A promotion restarts the server**, since a server reads slots only as it starts. That adds [a restart and the replay since the last checkpoint](logical-slots.md#cost) to each move of such a shard, so run `CHECKPOINT` before a planned one.
- **Every replica keeps the WAL that a slot needs**, with no limit unless you set `max_slot_wal_keep_size`. Commits wait before that fills a disk.
- The primary has one more slot, `cellmend_catalog`, which holds no WAL. Leave it alone.
- A slot is safe once its client has heard that it was made, and is gone for good once its client has heard that it was dropped.

| A member can't keep a slot if | Until |
| --- | --- |
| the slot needs WAL from before that member's log | the consumer has caught up |
| the slot needs a file from a `VACUUM FULL` of the catalog, which that member has missed | the same |
| the primary has no slot or WAL sender free for `cellmend_catalog`, which raises an alert | you free one |
| the member has a slot of its own by that name, which raises an alert | you drop that one |

The guard's filter stops each decoding as it begins. It lets one go on only if the statement starts a stream, or if its own text names
`pg_logical_slot_peek_…` or `pg_replication_slot_advance` and does not name `pg_logical_slot_get_…`. So a function or a view that gets changes is refused too. So is one that only peeks, unless the
calling statement names the peek, as in a comment. A poll that such a statement reaches through a function is [still refused](bugs/peek-lets-a-hidden-poll-pass.md). A temporary slot may be read in any way.

### Output plugins

Since the minor releases of August 2026, a server loads only the plugins that `output_plugin_libraries` lists, which are `pgoutput` and `test_decoding` by default. Install any other on every replica's machine, and declare it:

```yaml
postgres: {settings: {wal_level: logical, output_plugin_libraries: "pgoutput, test_decoding, wal2json"}}
```

That takes no restart. Until then its consumer gets SQLSTATE `42501`, with this advice, and each replica that would not load the plugin of one of the shard's slots raises an alert. The slot keeps its changes meanwhile.
An earlier release refuses the setting, so update all of a group's machines first, and declare it straight afterwards.

### When kept WAL fills a disk

A slot's WAL is kept until its consumer has read it, and an archive's until it is archived. The primary has two copies of it, in `pg_wal` and in its log. A follower has one, and needs room for the second if it is promoted.
With over four segments kept, the room is judged by the primary's disk, or by those of the followers that it can't do without, whichever has less free:

| Free space is under | Then |
| --- | --- |
| twice the kept WAL | The fault `log-filling-disk` names the slot or the archive, and pages. |
| half the kept WAL, but at least 192 MiB and at most 8 GiB | Commits wait, and the shard is shown as down. Reads, decoding, `ALTER SYSTEM`, and advancing or dropping a slot go on. |
| 192 MiB, and the WAL still grows | Statements that write are cancelled, and only superusers and roles with `REPLICATION` get a new session. The errors say why. `VACUUM`, and such roles' new sessions, can still fill the disk. |

Commits return once the consumer has caught up, the slot is dropped, or there is room. A failover does not end the wait, since the next primary has the same slots. A consumer that catches up with SQL should peek at
a limited number of changes at a time, since the server puts a whole answer in a temporary file. It also needs room to decode a transaction that is larger than `logical_decoding_work_mem`. Clients that wait hold their connections, so keep `superuser_reserved_connections` for yourself.

To lose a slot rather than stop writes, set `max_slot_wal_keep_size`. The server then invalidates a slot that is further behind. Commits wait only if the disks would fill before that.

### A first copy that keeps failing

One cause is PostgreSQL's own: a table's worker drops its slot on the publisher before it records that it is done. If it never hears the answer, it fails from then on with `replication slot "pg_…_sync_…" does not exist`.
A publishing shard keeps such a slot on its standbys until the worker has spoken again, for 10 s at most, so a move of its primary brings the slot back. If the worker had heard the answer after all, drop that slot. If the answer is lost with no move, or with any other publisher, take the table out of the publication and refresh, empty it, and then put it back and refresh again.
