# The fixes of each release

[The changelog](../CHANGELOG.md) has what users need. This is the longer account that was kept as the fixes were made, up to the last days of 0.4.

## 0.4

### Speed and cost

- **An idle PostgreSQL replica's checks sleep until an event concerns them.** So a hung server is found up to 1 s later than in 0.3, or 2 s if it has no client. Logins that fail with no other sign, and with no client trying, are found within about a minute.
- `BEGIN`, and `SET`, `SAVEPOINT` and writes inside a transaction, no longer wait for a follower. A commit's own round trip confirms it. This rests on no clock.
- Under a light load, a standby with no client replays twice a second. A login, `remote_apply` or a term change ends that wait at once. `wal_receiver_status_interval` is fixed at 10 s.
- PostgreSQL replicas start more quickly. A standby holds logins at its port for up to 1.2 s while its shard is between primaries. On a swamped machine, programs that search for the primary in a loop are slowed.
- Hosts pace starts, whole copies and bootstraps, with repairs first, so a large PostgreSQL fleet starts.
- An agent searches for a silent machine once, not for each of its replicas, so a machine that returns beside silent neighbours starts at once.
- The Go client and the gateways are told of new routes by the agents, and search only within a budget. A simdb primary refuses by a request's age.
- **Copies run at the speed of the disk or the link**, from the nearest sound follower, and yield to commits. One goes on after a restart of either end, and a replica that has most of the data takes only the blocks that differ. `copy-limits` bounds them.
- **A far follower streams at its link's speed.** A commit or a confirmed read over a long link costs about one round trip. A PostgreSQL primary on slow links is moved under a bulk load too.
- A PostgreSQL rewind no longer fetches the primary's `pg_wal`, and a promotion no longer measures every database's files first.

### Lost data and wrong answers, fixed

- **Unlogged tables and sequences can't be made unless their group gives them up.** While a shard has some from before with no consent, it alerts and refuses planned moves.
- **`pg_logical_slot_get_changes` is refused**, and the slot does not move. It lost changes with any lost answer. A slot whose drop was acknowledged no longer comes back after a failover.
- **No replication slot is given up unless you set a limit.** WAL that is kept for a slot or the archive pages before it fills a disk, as `log-filling-disk`, and then commits wait.
- **`ALTER SYSTEM` is acknowledged only once no failover can lose it.**
- **The WAL archive.** `cellmend-postgres archive DIR %p` stores each file whole or not at all. A command that could leave half a file is refused, and a folder that is not shared no longer splits the archive.
- **`release` hands data back with its settings**, so the archive goes on, and refuses Patroni's old state. `release --promote` serves a shard with no primary. **`adopt` checks all that it needs before it stops anything.**
- **A restore through the gateway can't fill another shard's database.**
- **A sequence that `SET LOGGED` or `CREATE DATABASE` has copied repeats no value**, in a closed database or behind a prepared transaction either. A promotion no longer waits for sequences: each database's first login does.
- **`--max-staleness` holds through a pause of any one machine, and inside procedures.** Each transaction on a standby takes a round trip to another member for that.
- **Holds and modes survive the loss, restore or rollback of every store**, since hosts keep a copy. An agent that nobody can tell of them repairs nothing in that shard.
- **Harm to a closed database, and a page in use that has become all zeros, are found**, and that replica then can't lead.
- **A simdb primary refuses another shard's key**, and `apply` refuses a `--key-shards` that would hide keys.
- **`status` no longer says healthy while nobody gets in.** It reports dead gateways, rules that admit nobody, and logins that wait for a lock. `apply` refuses a rule that the port can't honour.
- **`status` and `/primary` go by whether new clients get in.** `/primary` gives 503 for a primary that lets nobody in or has no room.
- A new primary is reported as serving only once a client can write to it. An agent no longer starts a forgotten replacement in spite of `observe-only`.
- **The dashboard shows what no agent sees as unknown**, and its title names an outage in a hidden tab too.

### Security

- No bundle has the database password. Hosts get a verifier.
- A host's key reaches only the shards that are placed on it, and every caller checks the name in a server's certificate.
- Each kind of unit has a user of its own, and viewers see no declared values.

### Recovery

- A PostgreSQL shard at the limit of transaction IDs survives a failover, and can be cured with or without one.
- A working server is no longer killed or deposed for a burst of logins or a short stall of its disk.
- The log that is kept for late followers gives way before a disk fills.
- A replica runs the programs of its data's version, whatever others are installed. It restarts in seconds on a slow disk, and from the last files that worked after a wrong setting.
- A standby whose machine has lost a library that it ran with is replaced on another host. A bulk load no longer has a sound primary moved as slow.
- A primary is no longer moved for a trouble, such as a full disk, that passed while a cut-off follower kept the agent waiting.
- A machine can be given a new address, and its replicas keep their data.
- After the global store is reopened, a failover no longer waits for dead replicas that had been replaced. In return, a waiver never takes such a replica back.
- Failovers go on while a store's disks are slow, and one failed request no longer holds up an agent's others.
- A far primary that is cut off from a follower that it needs is failed over. A copy that begins during its source's promotion is no longer taken twice.
- `DROP SUBSCRIPTION` straight after `CREATE` or `ALTER SUBSCRIPTION` no longer hangs.
- A PostgreSQL login that a restart cuts short gets a refusal, so libpq tries its next host.
- A disk that is slow for a few seconds moves no primary. On a busy cell, a lost machine's replicas are replaced 9 s sooner. A replacement joins though its cell is cut from the global store.
- A machine whose hypervisor takes a fifth of its processors keeps its primaries through 2 s more of silence or of a stalled disk.
- Followers that are restarted while their shards have no primary no longer use up the repair budget. `failover --accept-data-loss` takes a newer spec's cohort if the record's policy allows no other.

### Operating a fleet

- A gateway's client can name its shard with the option `-c cellmend.shard=s0007`, or by a host name such as `s0007.db.example`. Debezium needs one of these.
- The guard's own sessions leave no mark in a PostgreSQL server's log or in `pg_stat_statements`.
- pg_cron's jobs run with its default settings. An output plugin that `output_plugin_libraries` blocks raises an alert.
- `cellmend store reopen` waits up to 30 s for a store that does not answer yet.
- The shards of a first fleet file can be removed while none of them has had a write.
- `cellmend lab up --set NAME=VALUE` declares a PostgreSQL setting. A drill's `cost.replica` counts the database servers too.
- For those who add a database: the contract is `internal/engine`, with one test for every engine. Only simdb's shards are given hash keys.

## 0.3

### Lost data and wrong answers, fixed

- **Rewinds.** On PostgreSQL 16 to 18, 0.1 and 0.2 could rewind a primary that died before its first checkpoint and leave its lost writes in place, so that it lacked rows or showed uncommitted ones. On 17 and 18 a rewound replica could also lack a prepared transaction.
  A replica that they rewound on 16 to 18 (its log says `by=pg_rewind`) needs a fresh copy before it leads: `cellmend replace` it. If it has led since, check its data against a backup.
- **A database cloned with `STRATEGY FILE_COPY`** could take on its template's later changes on a replica that restarted, or was rewound or copied, soon after. Compare such databases across the replicas, and replace any that differs. A copy that spans such a clone and change is taken again, and clones of that template fail meanwhile.
- **A second PostgreSQL server no longer starts on data in use** once `postmaster.pid` is removed, which could destroy every replica. A server started by hand on a stopped primary's data, or another shard's directory, now costs only that replica a copy.
- **A former PostgreSQL primary whose data is past its log** no longer shows lost commits for a moment, and one that can't write `standby.signal` at once keeps its data.
- **`pg_xact_status` no longer calls a lost transaction committed**, and `pg_prepared_xacts` lists none that lacks a write quorum. Each promotion now aborts 2,048 transaction IDs.
- **A sequence no longer repeats values after `SET LOGGED` or `CREATE DATABASE` and a move of the primary**, and a new unlogged one works after a failover. A promotion now visits every database and sequence, so it takes longer where there are many.
- **A standby whose C library or ICU is not its primary's neither leads nor takes clients**, if a database sorts by that library. See upgrading the operating system.
- **A failover brings along the primary's `ALTER SYSTEM` settings**, those that need a restart for its next start. List in `cellmend.expendable` any that only the primary's machine should have.
- **A planned move that would empty unlogged tables or drop an `ALTER SYSTEM` setting is refused**, and handing back keeps those tables. `host stop-replicas` now asks before it kills.
- **Every replica keeps the WAL that the archive refuses**, a reseed drops no sound segment for a damaged one, and an `archive_library` gets only what has a write quorum. If you have deleted a file in `postgres/unarchived/` without comparing it, take a new base backup.
- **Adopting and handing back leave no hole in the WAL archive**, and a damaged replica gives no base backup. If you did either while the archive was behind, take a new base backup.
  `adopt` refuses an `include` that names the data directory by its whole path. If you adopted such a cluster, check that the included settings are in force.
- **An `archive_command` that uploads ahead**, as pgBackRest's `archive-async` and WAL-G do, gets no write that a failover discards.
- **Half a segment that a dead primary's `cp` left in the archive is completed** by the next primary, if `archive_command` or its script names the folder.
- **Every adopted replica keeps the WAL that the archive lacked at the cut-over.** `adopt` refuses an archive folder that has a later timeline, and undoes no edit to `pg_hba.conf` when it is resumed. A `hold` stops a cut-over that waits for standbys.
- **A released server keeps its archive queue through checkpoints**: `release` raises its `wal_keep_size` if the shard has an archive, so reset that afterwards. It also adds lines to a standby's `pg_hba.conf` that reject `cellmend_guard`, if a `trust` line could admit that.
- **A shard that was adopted from a point-in-time restore no longer passes that target on to its backups**, whose restores ended early with no error. For an older backup, use the new recipe, which also cancels a target in an included file.
- **`apply` tries PostgreSQL settings during a failover too**, by waiting for its end, and a failover passes over the follower that is trying them.
- **A value in a YAML file keeps its tabs**, and a quoted setting its outer spaces and those that a backslash protects. An unquoted one that goes on in a line with a leading hyphen no longer takes in its comment.
- **A logical consumer no longer stalls an adoption's cut-over**, with writes stopped, for as long as it stays connected.
- **`release` waits for Patroni's old leader key to expire** if it follows the adoption within that key's `ttl`. Patroni could demote the released primary, and drop commits.
- **A restore of `pg_dumpall --clean` can drop the database `postgres`.** The guard's session kept that in place, so the restore added its rows to the old tables.
- **`CREATE TABLESPACE` is refused**, since it stopped standbys for good. If one has stopped so, drop the tablespace, and make its directory on that machine or replace the standby.
- **A rewind or a copy keeps a replica's own `ALTER SYSTEM` settings**, which it used to drop. So a reseed no longer cures a wrong one. A server that does not start with a changed one runs with its earlier value, and raises an alert.
- **A PostgreSQL standby that a transaction with over 64 savepoints keeps closed** says so, and no longer keeps its shard down. A failover no longer takes a whole copy twice.
- **A follower that is reverted with its memory as its primary dies is noticed** if its agent had heard more of it. A failover by another cell's agent could come first, and lose the writes since the snapshot.
- **A PostgreSQL replica with damaged files is never promoted or copied.** A missing, short, stale or invalid file could pass for sound, or be reported and then forgotten, and that replica could lead without those rows. If one ever reported a lost file, or came back on a restored disk, compare its tables with another's or `replace` it.
- **`DROP DATABASE` and `TRUNCATE` no longer get sound PostgreSQL data called damaged**, and only an agent replaces damaged data, so holds and `observe-only` now keep it. Upgrade a cell's agents with its replicas: an agent of 0.2 does not reseed a replica whose server can't start.
- **`failover --accept-data-loss` keeps the longest log that answers**, and never less than it showed. It could discard writes that an observer or a slow member had, so upgrade the agents before you use it. It also brings back a shard whose disks were all restored from images.
- **`apply` never moves keys, or changes a shard's group or engine, because a store was lost.** After every store was emptied, or two first `apply`s overlapped, it could. It now asks for what no record says. If keys went missing after such an `apply`, they are still on their old shards.
  An `apply` after a restore now takes effect: check `k` and other changes that you applied after one. A failed `apply` leaves no shard down, and PostgreSQL shards get no keys in a new fleet.
- **A host lists its replicas again in a cell's store that went back unnoticed**, where a retired one could stay as a stuck `surplus`.
- **A fleet is told from an earlier one of its name**, whose disks and backups could overwrite it, and it uses one global store at a time. A viewer's certificate could write to an external etcd that trusted the fleet's authority, so such a store is refused.
- **A hold or a mode binds a failover** by an agent that has yet to hear of it, and `apply` takes a mode to cells that are cut off from the global store. It waits 4.5 s for one that limits repairs to bind every agent.
- **A replica whose data is lost while it starts** no longer counts in a failover as if it had every write.
- **Dead hosts that were never removed no longer keep a shard exposed** after a reopening, and `status` says when an exposed shard could not fail over. A failover no longer waits for a follower's reseed, or exits 1 though it worked.
- **A store's member that loses its disk while the store is being founded** joins as a new member, and no longer as its old self. So does one from before the store was emptied or restored, which could split it for good: empty any such member that is still on 0.2. A member that is stuck is shown as down, and one on another history joins anew, even if it leads. One that was left out of a second restore no longer undoes it, and one that is killed as it founds the store no longer keeps that from starting. Agents notice a restore by etcd's tools even if it raised the revision. A host's kill can't land after its replica has answered a fence.
- **New members that restart just after they join** no longer count as having lost data, which could leave a shard down for good.
- **A shortage of open files or memory is never taken for damage**, and no crowd of connections takes all of a process's files. Too many clients could put all of a simdb shard's data out of reach. If your `ulimit -n` is low, raise it to twice a simdb port's clients, or four times a PostgreSQL port's.
- **A limit on a file's size is no damage** to a simdb replica. If it was lowered on running replicas, the shard could stay down.
- **simdb's inline commands store what Redis would.** Values with `\xHH`, or with a backslash in single quotes, were stored wrongly, as from `redis-cli --pipe`: load them again. Another shard's simdb files, if copied in, now count as damage.
- **Revoking a host ends its PostgreSQL sessions.** If you revoked one on 0.2, a session of its may have stayed open until its replica restarted.
- **The Redis gateway** starts no command after its timeout, runs no write past a read that it refused while idle, and refuses a transaction at `EXEC`, not at `MULTI`. With go-redis 9.7, a refused `MULTI` could get later writes reported as refused that had applied.
- **The Go client** takes neither a failover nor a full shard for overload, carries long values over slow links, and tells every call before `Close` returns. It reads routes in pages, so they may pass 16 MiB. Rebuild programs that use it.
- **No part hangs on a log that nobody reads**, a silent name server moves no primary and stops no command, a gateway on loopback reaches other machines, and observers no longer keep a replacement out.
- **One session's `synchronous_commit = off` no longer lets others read a commit that a failover loses.** Their answers wait for it instead, so an application that commits in this way slows its neighbours' reads. The same covers a background worker, `dblink`, hidden warnings, a stream under the guard's name, and `pg_replication_origin_advance`.
- **A deposed PostgreSQL primary gives no stale read**, even after its machine was paused. In return, **each statement on a primary takes at least a round trip to a follower**, and a failover waits up to 1 s if neither the old primary nor its host answers and the primary was not silent, as when both processes are killed.
- **`synchronous_commit = remote_apply` waits for replay**, also as a role's, database's or server's default. It used to act as `on`, so a read on a standby could miss such a commit. Each now takes about 0.3 s.
- **A PostgreSQL standby's sessions end when it is promoted**, so readers must reconnect. They could write.
- **The PostgreSQL gateway refuses a restore that would fill the wrong database.** `pg_restore -C`, or a script of `pg_dump -C`, put a database that is named like a shard into that shard's `postgres`. Its drain no longer cuts off the answers of a client that pipelines.
- **The PostgreSQL gateway bounds a reader's staleness** at 5 s, whatever the cause. `--max-staleness` changes that.
- **A subscribing PostgreSQL shard loses no rows**, whatever ends a worker's wait for its quorum, and `postgres_fdw` and `dblink` pass on nothing that lacks one. That takes Linux 5.5 or later. As under the shipped systemd unit, `archive_command` can no longer use `sudo` unless the replica runs as root.
- **Moving a follower to another cell keeps the primary's server**, with its sessions and unlogged tables.
- **Logical slots follow the primary**, on PostgreSQL 15 to 18. A planned move that would lose one is refused, and a failover that must leaves it invalid, with an alert. A primary of 0.2 can't pass its slots on. Once every agent, and its host or one of its followers, has been upgraded, a planned move is refused until you drop them.
- **A consumer that polls `pg_logical_slot_get_changes`** no longer misses the changes of a poll that the port or the gateway held or cut off, or that a gateway died with, also in a pipeline or a cursor, and gets no commit that lacks a quorum. If one has timed out or been disconnected in a poll, check it against the tables. A cut-off poll now costs a failover. A paused gateway can still cost it an answer.
- **A silent subscription connects again**, and a silent consumer frees its slot: `wal_receiver_timeout` and `wal_sender_timeout` are yours, and a minute by default. A table whose first copy keeps failing raises an alert.
- **A bulk load that draws from a sequence no longer holds the primary's reads and logins** for its whole length. It goes at the followers' speed instead of waiting in its commit, so allow for that in its `statement_timeout`.
- **Truer health.** A follower that falls ever further behind is reported as `lagging`. A shard whose primary stands still is shown as down after about 2 s, whatever its `failover-after`. One whose database port failed its latest try is not called healthy, and one whose ports have all closed is down.
- **simdb requires TLS off loopback.** Before upgrading, have Redis clients on other machines use TLS, and give a gateway that serves them `--tls-cert` and `--tls-key`. The Go client needs no change, unless it sets `Plaintext`: unset that, or rebuild it.
- **A host refuses a replica whose shard has no port of its own**, since after a reinstall a borrowed port could pass to another shard. Before upgrading, raise `ports.last` to four ports for each shard, if `apply --dry-run` warns of it. Replicas that are placed keep their ports.
- **Revoked store members** are sent nothing, even at their old address.
- **Holds and modes.** An agent that starts reads them from the global store, or else from the other cells, before it repairs anything. It could repair a held or `observe-only` replica after its cell's store was restored, emptied or down. `hold` now exits non-zero if a cell that it could not reach may still repair something in its scope, so check scripts that give holds during outages.
- **A WAL archive that stops raises `database-alert`**, whatever the cause. A primary with `archive_mode` off no longer ends the archive by itself: replicas keep the WAL until one archives it, or you give the archive up.
- **`archive_command` runs only for sound WAL that has a write quorum.** A standby that was promoted by hand, or a damaged log, could spoil the archive with no alert. If either has happened, start a new archive and take a base backup. Try a restore in any case.
  `pg_backup_stop` waits for a quorum too, and a standby with `archive_mode = always` no longer sticks at the end of an old timeline.
- **A broken archive makes commits wait** before it fills the primary's disk, so the shard goes on by itself once the archive is mended. The host's unit now lets it write to `/mnt/archive`; add any other place.
- **Adoption** refuses unlogged tables unless you give `--empty-unlogged`, a configuration with a mistake, and versions after 18. It could drop settings from outside the data directory, `archive_mode` among them: compare an adopted cluster's with its old files.
- **Handing back** takes the guard's role's powers, gives a standby all that it acknowledged, names the old primary of an adoption that was given up, and refuses to go back to an outside `pg_hba.conf` that lacks your edits. Check that file in a cluster that 0.2 handed back.
- **A base backup is not told that refused WAL is archived**, and ends only once its commits have a write quorum. With `archive_mode = always`, make sure before upgrading that `archive_command` accepts a file that the archive has already, or change to `on`.
- **The restore recipe** works where TLS is required, and keeps the copy's subscriptions from taking the shard's rows.
- **`pg_hba.conf` matches as on a plain server** for names in any encoding, and for IPv6 lines, which no longer match IPv4 clients.
- **A standby admits nobody whom its primary now refuses.** So one that has lost touch with its primary takes no new sessions, apart from a local superuser's.
- **A shard that takes no writes always pages.** `ShardHasNoPrimary` stayed quiet if the primary's machine and a follower's fell silent together. `faults` now has `members-silent`, and a fault keeps its age through an agent's restart.
- **`routes` could name a deposed primary** while a cell was cut off. It now asks an agent that reaches the global store, or warns.
- **Bundles kept the keys of parts that had moved.** If you ever edited the layout and ran `init --bundles` again, run it once more, and revoke the holders that it names. `init` no longer replaces a missing `password`.
- **Certificates.** A renewal that was copied in before it was valid is used once it is. `CertificateExpiring` lasts past a certificate's end, and covers callers' certificates and an overdue `ca.crl`. For those that nobody uses, run `init --bundles` and copy the agents' bundles out. Each of Raft's connections checks the revocation list. A list that its authority did not sign counts as damaged. `--revoke` no longer needs `NAME.old`: if that was missing when you revoked a holder, revoke it again.
- **`roll --resume --exec` could reboot a shard's last follower.** A roll now checks before each command. That check and `drain` also refuse to cost a store its quorum. They and `status --if-lost` see members that are cut from each other.
- **Text that is not UTF-8**, as in a hold's reason, no longer breaks the JSON reports, the dashboard or webhooks.
- **A PostgreSQL shard whose `session_preload_libraries` keeps every new client out is shown as down**, and pages. It was called healthy.
- **A PostgreSQL standby that is promoted by hand exits with its data whole**, and is started again. It needed a new copy, so a shard could be lost with its primary's disk meanwhile. Before going back to 0.2, remove any directory `pg_wal/xlogtemp.*` from each stopped standby.
- **A restore of roles no longer undoes an edit of `pg_hba.conf`.** Standbys could go by older rules for a second, and keep them if the primary died then. If a failover ever followed such a restore, check the new primary's file.
- **Drains.** Of two drains at once that would stop a shard, one is refused. A drain now needs most of the stores, counting the global one and each cell's, and waits for term changes that are under way.
- **`remove SHARD`** fences the shard first, so it takes no write once the command succeeds. It is refused while a write quorum is out of reach, unless you add `--lost`.

### Speed and recovery

- **A shortage of processors slows a fleet, where it used to collapse it.** Replicas slow their timers while they wait for processors, so failovers then take longer too. Their shards are shown as degraded, with the new report `short-of-processors`.
- **A follower's reboot followed by the loss of its primary needs no waiver**, if the shard went on for about two seconds in between. In return, a follower that comes back after another has gone counts a second or so later: see protocol.md.
- **An observer whose host is emptied is replaced** also if no agent was running. A primary whose link has long been bad is still moved, and a copy that fails in a term change no longer holds that up for good. A shard no longer waits for one follower to catch up while another is parked in a cell with no agent.
- **A dead primary's replacement no longer blocks its failover** after the global store is restored. A member that was once a replacement is replaced also by an agent that started after it failed.
- **A failover does without a slow copy** if another primary, or a member that is back, needs none. Fewer primaries are moved for a trouble that has just passed, and such a move comes about 0.25 s later.
- **A hung primary is restarted** also when all of its followers are lost. A sound member in a far cell is no longer taken for hung while its shard waits, and a replacement that has recovered joins after 10 s.
- **A follower on a failing disk is replaced after 15 s** also if the disk is nearly full, or stalls in a start or a reseed. A reseed waits for others for 10 s at most.
- **A mode stops no step of an `apply`, a `replace` or a `remove HOST`.** They could wait for ever. `observe-only` leaves the settings of a new observer alone while it catches up.
- **`never-promote` passes to a replica's replacement.** If 0.2 replaced such a replica, name the replacement in the file. `replace` keeps an observer until its replacement has caught up.
- **A drain stays true.** It moves no primary to where its write quorum would need the drained place, and a swap that would make it so waits.
- **Renaming or demoting `cellmend_guard`** no longer closes standbys, since the primary's guard puts its role right. Nor do libpq's `PG*` variables in a host's environment.
- **A simdb write costs less.** On a machine with many busy primaries, it waits for a tick of 14 or 28 ms.
- **Short PostgreSQL reads** from many clients are about a fifth faster on a machine that they saturate.
- **A PostgreSQL primary that is only busy is not failed over.** A crowd of busy backends is given a higher niceness.
- **A rewind that hangs** gives way to a base backup after 15 s, **a copy is not outrun** by the writes made during it, and a killed server's `posix` shared memory is freed.
- **Steadier on full processors.** A replica that is only waiting for one is not killed or failed over, and repairs are let in as quickly as they complete. Stores, agents and hosts run ahead of replicas: add `LimitNICE=-10` to units of your own, or replicas run at a niceness of 10.
- **A hung follower is restarted about half a second sooner**, a restarted one follows with no separate mend, and a primary's pause no longer delays its next failover.
- **A store's leader is replaced for slowness only if a majority finds it slow**, so five members far apart no longer keep electing. A new leader that dies at once no longer holds locks up for a second.
- **Quicker repairs.** A wrong setting or an exit is repaired with no request to the cell's store, also through its elections, once every agent has been upgraded. `cellmend hold` takes 4.5 s if an agent can't be told; before, such an agent could go on repairing.
- **Quicker failovers**, above all when a cell is lost or thousands have waited for the global store. Many reports at once no longer slow them. The Go client looks for a new primary after 400 ms of silence, not 100, so it no longer
  adds to an overload. If a group has a `failover-after` under 500 ms, upgrade the agents before its clients, which learn that setting from them.
- **A primary whose links lose packets is moved at any load**, also if they lose them only one way.
- **More shards recover by themselves.** One term change replaces any number of lost members. A primary that is alone in its cell is replaced if it won't start, or its disk stays stalled or full.
  A move whose new host dies goes on to another. Followers that still acknowledge are reseeded one at a time. A busy start no longer puts a first primary outside `prefer-cells`.
- **A waived replica that is gone for good is replaced** without an operator's `replace`, and before `remove` forgets its host. Nor does one rejoin after an `apply`, or a replaced replica through its place. If you ever accepted data loss, check that shard's cohort against the fleet file.
- **simdb's log** is written directly, through io_uring where that is allowed, for about a fifth less CPU in each write. Its files are unchanged. A disk that is slow but has no queue no longer makes primaries rest, and a large shard starts sooner.

### Operating a fleet

- **The PostgreSQL gateway** has a health check and metrics (`--http`), and lets transactions finish when it is stopped, for up to 20 s (`--drain`). A reader that meets a full standby gets another. `CertificateExpiring` covers a certificate given with `--tls-cert`.
- **`roll`** tries a restart before it drains, never restarts two replicas of one shard at once, goes past a degraded shard, and respects drains and holds given meanwhile. `--resume` is refused once the latest roll has finished.
- **Placement by measurement.** A host refuses a replica that its disk has no room for, and slow disks are chosen last. A removed host that reconnects has its old replicas retired, and a dead agent's last report no longer keeps shards degraded.
- **Dashboard.** "Writes paused" takes in the detection, and is in the history as `paused_micros`. Find matches part of a replica's name, a host's page lists its replicas and faults, and a timeline goes back as far as the history.
- **PostgreSQL's settings, access rules and locale in the fleet file.** `apply` tries a change on one follower first, and drift is repaired. Upgrade every part before you use it. A primary that still has 0.1's `pg_hba.conf` raises an alert.
- **An audit log for PostgreSQL.** The server's lines carry their client's address. `--audit-log-mib` and `--audit-log-days` keep them, with every login and refusal, in a log of their own. A role with an MD5 password is told why it can't log in.

## 0.2

### Lost data and wrong answers, fixed

- A connection string made for one shard could reach another after a host was reinstalled.
- A shard that subscribed to logical replication could lose rows. Subscriptions now commit synchronously, and so apply more slowly. Role and database defaults no longer weaken a client's commits.
- Term changes left holes or empty segments in the WAL archive, and could reuse a timeline number. Every replica now keeps unarchived WAL, so a broken archive fills them all.
- PostgreSQL's engine trusted a sync after one had failed.
- A term change that keeps a PostgreSQL primary now keeps its server, sessions and unlogged tables.
- A mistyped setting, or programs of the wrong version, made a standby discard its data.
- A replica whose directory was lost could accept an older term. It is now replaced.
- A replica reverted to a snapshot with its memory is noticed wherever someone heard a later state.
- Moving a PostgreSQL primary could widen access.
- `status`, the dashboard and `/primary/` call a shard serving only if writes commit and a new client gets in, and say unknown for what nobody has confirmed. `healthy_replicas` counts only confirmed replicas.
- `status --if-lost` accounts for members' states, holds, modes, agents, store members and a reopened store.
- `apply` could take an emptied global store for a new one, and an agent on a restored cell store could miss a hold. Primaries now go where `apply` planned them.

### Recovery

- Replicas and shards are judged by progress. A primary with a slow disk, a lossy or slow link, lost files or a closed port is moved if another member would do better.
- A replica that keeps failing where it is, has a stalled or full disk, or has lost its token is replaced. `disk-stalled` and `disk-full` are now of the scope `replica`.
- A primary's wrong settings are put right in place, with the global store down too.
- Recoveries, copies and fetches go on while they advance, and a log entry of any size travels in parts.
- A hung member that a term change needs is restarted, and a corrupt or parked one is repaired. A term change tries other sources and members when links are partly cut.
- A cohort change that can't catch up no longer interrupts writes again and again.
- Only remedies that fail use up a cell's budget.
- Shards renew their terms after the global store is reopened. `status` shows those that have not, and a waiver works for them.
- A lossy or slow store member, and idle connections on any port, no longer hold up repairs.
- Users' recovery and archive settings no longer stop a PostgreSQL standby from starting or rebuilding. Killed servers leak no shared memory.

### Speed

- A silent, cut-off or stalled primary is found after 1.05 s, not 1.9. `failover-after` sets that for a group, from 200 ms up.
  A deposed PostgreSQL primary answers reads for at most 0.95 s by default.
- A hung follower with little data is restarted after about 1.5 s.
- simdb takes about 1.3 times its data in memory, and its snapshots no longer stall writes for seconds. At its memory limit a shard refuses writes that add data, and raises an alert.
  A `LOCALSCAN` cursor from another replica or run starts the scan again, and a page may be slightly longer than `count`.
- A store's dead or frozen leader is replaced in about 150 ms, once a majority of its members are upgraded. Stores whose members are half a second apart now form and recover.
- Many holds no longer slow commands or repairs.
- An overloaded simdb shard keeps its throughput and refuses the excess (`client.ErrOverloaded`), so give bulk work a longer deadline. Replicas and gateways bound the memory that they hold for all clients.
- The Go client looks for a new primary after 100 ms, and builds on macOS and Windows.
- An agent takes over from a dead or useless one without waiting for a lease.
- A lost host's replicas of up to 64 MiB are replaced after 6 s.

### Operation

- `cellmend-postgres gateway` serves every PostgreSQL shard at one address, and `cellmend routes` lists and streams shards' addresses for other proxies.
- `cellmend roll`, `rebalance` and `remove` do routine work in one command each. A removed host no longer counts as down.
- The alerts `CertificateExpiring` and `ShardsExposed` are new.
- `cellmend simulate` and `cellmend drill` keep faults standing, and fail if something that could have been repaired was not. Drills report wall time, and `stopped.over-budget` is gone, since a budget stops no clock. They have new faults: thin and lossy links, blocked ports, emptied hosts and lost promise files. Seed numbers no longer give 0.1's runs.
- Every program has `--version`, and `status` shows which builds run.
- `status SHARD` and `explain` show sync and commit times, round trips, and hosts' and databases' own errors.
- The dashboard gains forecasts of a loss, the fleet's history, write pauses, partial search, a layout for phones, and links to other agents.
