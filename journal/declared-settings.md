# Declared settings

`ALTER SYSTEM` changes one replica, so a switchover silently undid it. A new shard had the default access rules, and admitted an address that all the others banned.
The options were weighed by argument, and only the chosen ones were built.

## How a declaration reaches a replica

| Option | Why not |
| --- | --- |
| flags in `cellmend.yaml` | they are by engine and not by group, each machine has its own copy, and a host reads them only when it starts |
| in the log, as the access rules travel | every standby would take it at once, so there could be no trial, and a server that does not start replays nothing |
| a request of its own | a new shard would serve between its bootstrap and that request, with the default rules |
| in the spec, and with every change that an agent makes | chosen. A bootstrap's sync brings it before `initdb`, and a mend under the cell lock brings a new one |

A replica keeps the highest revision, outside the data that a copy replaces, so an agent with an old spec can't take it back. Revisions follow the clock, so that a store which was emptied does not start again below them.

## Drift is judged by the files

Comparing `pg_settings` with the declared text would need each setting's units and spellings, and would call every setting that waits for a restart drifted.
Only `ALTER SYSTEM` can override the guard's own file, so the engine looks for declared names in `postgresql.auto.conf`. It has a fault of its own, and not the older `setting-drifted`,
since on a primary that one leads to a term change.

Resetting every `ALTER SYSTEM` would have been simpler. But an adopted cluster may keep its `shared_preload_libraries` or its archiving there, so an undeclared one is reported, and fails the trial.

## The trial

`postgres -C` checks a file without a restart, but does not load libraries or map shared memory, which is where the worst mistakes show. So the trial restarts a follower, even for a setting that
a reload takes: any server may restart at any time. A trial changes files that the operator owned until then, so the replica keeps what they held, and puts that back unless the next declaration is the same.

## The client's address in the log

The server could log addresses itself only if the port reached it over TCP from each client's own address, which needs a transparent proxy and root. So the port reads the process's number
from the end of each login, and the guard adds the address to that process's lines. What the server logs during a login comes before that number, so the port records each login and refusal itself.
Those records would push a replica's own out of its 4 MiB, so they are kept only in the audit log, whose size is the operator's to choose.

## The rules in full

This is the detail behind [the manual](../docs/postgres-settings.md), as of version 0.4.

### Changing settings

Declare settings in the fleet file, or use `ALTER SYSTEM`, whose values follow the primary.
A host reads `--set` when it starts. A server restarts when its replica does, and when it ceases to be primary. For a setting that needs that,
run `cellmend roll`.

A standby needs `max_connections`, `max_worker_processes`, `max_wal_senders`, `max_prepared_transactions` and `max_locks_per_transaction`
to be at least its primary's. The guard raises any that is lower, with a warning in the log, and restarts a standby whose primary has raised one.
Every server starts as a standby, so **these five can't be lowered**, short of handing the cluster back.

### Recovery and replication settings

A fixed setting is given on the server's command line, so no file and no `ALTER SYSTEM` changes it.

| Settings | Treatment |
| --- | --- |
| `synchronous_standby_names` | fixed at the guard's own name, which is random for each start |
| `synchronous_commit` | fixed on, but clients' new sessions get `remote_apply` if you have set that |
| `fsync`, `full_page_writes`, `wal_log_hints`, `hot_standby` | fixed on |
| `restart_after_crash`, `data_sync_retry`, `ignore_invalid_pages`, `hot_standby_feedback`, `wal_receiver_create_temp_slot`, `sync_replication_slots` | fixed off |
| `recovery_target`, and its `_lsn`, `_name`, `_time` and `_xid`; `restore_command`, `recovery_end_command`, `archive_cleanup_command`, `promote_trigger_file`, `primary_slot_name`, `synchronized_standby_slots` | fixed empty |
| `recovery_min_apply_delay` | fixed at 0 |
| `wal_receiver_timeout`, `wal_sender_timeout` | yours. They end a subscription's or a consumer's silent connection, and not the guard's streams. |
| `recovery_target_timeline`, `wal_keep_size`, `wal_retrieve_retry_interval`, `wal_receiver_status_interval` | fixed at `latest`, 256 MB, 50 ms and 10 s |
| `primary_conninfo` | put right by a repair, and at each start |
| `wal_level`, `max_wal_senders`, `max_replication_slots` | raised if need be: to `replica` (`logical` with a logical slot), to 6, and to three more than the slots in use |
| `recovery_target_action`, `recovery_target_inclusive`, `max_standby_archive_delay` | no effect, with no target and no `restore_command`. Each start comments out every `recovery_target` line in `postgresql.conf`, `postgresql.auto.conf` and the files that they include from the data directory, so that no backup has one. `adopt` refuses a target that they include from elsewhere. |
| `archive_mode`, `archive_command`, `archive_library`, `archive_timeout` | yours: see backups. No promotion, shutdown or copy waits for the archive. |
| `max_standby_streaming_delay` | yours, even at -1. A promotion ends a standby's sessions, and so does a copy from it that they keep from a database cloned with `FILE_COPY`. |
| `max_slot_wal_keep_size` | yours. With no limit, as by default, no slot is given up. |
| `idle_replication_slot_timeout`, `max_active_replication_origins`, `max_logical_replication_workers`, `max_sync_workers_per_subscription`, `max_parallel_apply_workers_per_subscription`, `track_commit_timestamp`, `vacuum_defer_cleanup_age`, `recovery_prefetch`, `wal_decode_buffer_size` | yours |

Also fixed are the server's addresses and sockets, `ssl`, `db_user_namespace`, and what the guard reads: `log_destination`, `logging_collector`, `log_min_messages`, `log_error_verbosity` and `update_process_title`.

### Changing them

Edit the file, and run `cellmend apply`. For each group whose section has changed, it:

1. gives the change to one follower that its shard can do without, and restarts that;
2. stops if the server does not start, or has one of the objections below. The follower's files are put back, as are those of other groups' trials, each is restarted if a setting needs that, and nothing else in the plan is stored;
3. gives it to all the others. Agents write each replica's files under its cell lock, and the server reloads them.

```
trying the new settings on s0001-b1
On 299 replicas, a restart is needed for shared_buffers: run `cellmend roll`.
Applied.
```

`cellmend status` and the dashboard count such replicas until they have been restarted. A replica that is held or down takes the change when it can be repaired.
A group in a mode other than `everything` has no follower that may be restarted for the trial, so leave the mode first. A change that comes with the mode reaches every replica.
If `apply` is interrupted, the one follower keeps the change until you run it again, with the same file or the old one.
A failover prefers the other members to that follower. If it comes to lead all the same, `apply` says so, and a limit that it has raised stays.

While all of a group's shards are down, `apply` waits for one to come back, and gives up after two minutes with nothing stored. It skips the trial only if their servers fail, since the change may be the cure: at once if all that answer do, or else after 30 s.

A new group has no follower to try its section on. If its servers can't start, `cellmend explain` gives their error: correct the file, and apply it again.

`apply --dry-run` puts the change to a primary, which changes nothing. That finds a name or a value that the server refuses, a library that is missing, a malformed network, and the objections below.
Only the real trial finds what takes a restart to show, such as a lack of memory. A new group's section is put to another group's server, if there is one.

The trial can't show that an `archive_command` works, or that a library is installed on other machines. The archive's alerts and the roll's own trial on each host find those.

A setting that you take out returns to its default, or to `--set`'s value. If you take `access` out, the last rules stay, and may be edited by hand again.

### Drift

Each replica compares its files with the declaration within a second of any change to either.

| It finds | Fault | Then |
| --- | --- | --- |
| `ALTER SYSTEM` of a declared setting, or an edit of `pg_hba.conf` where `access` is declared | `not-as-declared` | undone under the cell lock, with a reload. No session ends. |
| `ALTER SYSTEM` of any other setting, in a group that declares some of the server's own | `declaration-refused` | left to you, since the other replicas lack it: declare it, or `ALTER SYSTEM RESET` it |
| a fixed setting, a value or a rule that the server refuses, a setting with which no client can log in, another locale, a limit lower than it must be, or the end of a consent that an unlogged table needs | `declaration-refused` | left to you |

To try a setting by hand, `cellmend hold` the replica first. A restart undoes it even then.

### ALTER SYSTEM

`ALTER SYSTEM` changes the file of the replica that you run it on. On a primary it is acknowledged only once a write quorum has a note of the change, so no failover loses it.
Until then it waits, as a commit does. If the note can't be written, the session ends with no answer, and the change may or may not outlast the primary.
An edit of `postgresql.auto.conf` by hand is noted within about 0.1 s.

A new primary takes the last one's values over before its first client:

| The last primary | The new one |
| --- | --- |
| has a value | takes that, in place of any of its own |
| has reset the setting, or an earlier primary has | resets it too |
| never had the setting | keeps any value of its own |

A value that needs a restart takes effect at the new primary's next start, and shows in `pg_settings` as `pending_restart` until then. So declare such a setting, or run `ALTER SYSTEM` on every replica, before you roll.
A rewind or a copy keeps a replica's own values, and adds its source's others.

These are not taken over:

- A setting that is listed as each machine's own, as in `alter role all set cellmend.expendable = 'shared_buffers, work_mem'`. That list can also be declared, or given by `--set`.
- A setting that the fleet file declares.
- A value that the new primary's server refuses. An alert names it until the next `ALTER SYSTEM` there.
- A value with which no client could log in, since that may be why the last primary was replaced. The log names it.

### A server that does not start

Each replica keeps a copy of the files that its server last started with, and of the latest since then that had no wrong line. They are `postgresql.conf`, `postgresql.auto.conf`,
and whatever those include by a relative path within the data directory.

If the server twice fails to start, it is started from the newer copy, and then from the older. A reload then gives it all that it can take from its own files. It raises an alert
with the server's error, and with the files and settings that have changed. A roll stops there, and a failover prefers another member.

Your files stay as they are, and each start tries them first. Correct or reset the setting. The alert ends once the files agree with the running server, or else at its next restart.

No copy helps if the fleet file or `--set` has the wrong setting, if the machine has lost a library that the server ran with, or if its programs are of another major version.
`cellmend explain REPLICA` then gives the server's own error. The replica keeps its data and goes on acknowledging, and the server starts by itself once the cause has gone.

A lost library is the machine's fault, `host-unfit`, so a standby is then replaced on another host of its cell. It keeps its data and its place until the replacement's server has started and caught up.
A library counts as lost only while `shared_preload_libraries` and `dynamic_library_path` are just what the server last started with, so a mistyped name never leads to a replacement.

### Unlogged tables

`--set cellmend.expendable=unlogged` does the same for a replica whose group declares no such list. `ALTER SYSTEM`, `ALTER ROLE`, `ALTER DATABASE` and `SET` can't give this consent.

Without it, a statement that would make one fails with SQLSTATE `0A000` and changes nothing. That covers `CREATE UNLOGGED`, `SET UNLOGGED`, the restore of a dump
that has such a table, and `CREATE DATABASE` from a template that has one. Temporary tables are not affected. To restore such a dump without the consent, make its tables logged first.

`cellmend apply` refuses to end the consent while the group has an unlogged table: it tries the change on a shard that has one, whose follower objects. If no such shard can spare a follower,
or the table is only seconds old, the change is stored. That shard is then treated as below, and `apply` fails with the table's name if the shard has taken the change.
Until its primary has taken the change, as while it is held, no planned move is made on the strength of the old consent.

### What a move leaves behind

A shard can have unlogged tables without consent, from an earlier release or from a consent that has ended. They keep their rows and go on working, also with `TRUNCATE`, `VACUUM FULL`,
`CREATE INDEX` and `ALTER TABLE`. For as long as one exists, even an empty one:

- the primary raises an alert that names it;
- `switchover` is refused, and a drain, a roll or a change of cohort waits with the primary where it is. `cellmend faults` says what a drain waits for;
- a failover does not wait, whether a fault or `cellmend failover` calls for it, and empties the table as a crash would.

Run `ALTER TABLE … SET LOGGED`, drop the table, or give the consent. A database that is closed to connections counts as having such a table if it has the files of one.
A function that has rewritten one of these tables can make another in the same transaction and database, which then counts like the first.
A primary that still runs 0.3 can make such a table at any moment, so a planned move suspends it and asks again. If it has made one, it leads on in the new term.
