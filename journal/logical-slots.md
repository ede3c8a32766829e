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
