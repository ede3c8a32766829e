# Adopting PostgreSQL

The first version had an operator stop every server in order, run `adopt` on each machine, compare three checkpoints by eye and
end a hold. Writes stopped for 4.3 s in a trial, nothing was looked at beforehand, and a forgotten machine could start
the shard as an empty cluster.

## Who stops the old server

| Option | Why not |
| --- | --- |
| One command that drives every machine | The data directories are on several machines, and the product has no way to run a command on another. |
| The standbys' commands tell the primary's, through the database, that they are ready | It needs a login between machines that `pg_hba.conf` may forbid, and an operator's certificate to end the hold. |
| The replica does it, when bootstrap asks for its first entry | The order comes free, since bootstrap waits for every replica. But the packaged unit runs as `cellmend`, with a read-only `/var/lib/postgresql`. |

The third was kept, with the rights split off: `adopt` waits as root on a socket in the replica's home, and the engine asks it from
`Seed` or its first `Append`. The agents learnt two things, neither about PostgreSQL. A replica with an empty log and a size has
data to start from. A standby is unready until it has joined, so bootstrap seeds from the old primary.

Observing under the guard itself was dropped on paper. A guard that does not carry the WAL has no position to report, and could
only repeat what `inspect` reads.

## pg_hba.conf

The server sees every client on a Unix socket, so it can't apply rules by address. Refusing each file with such a rule would
refuse nearly all. Parsing the file ourselves would mean quotes, continuations and includes, by version. Instead the rules are
appended to the server's own file, after a line that every connection matches, and read back from `pg_hba_file_rules`.

They were read back only when the file's text changed. So with `host all @admins all md5`, a user who was taken out of `admins` still got in.
Rules that name other files are now read back for each client.

The view also drops quotes, so `"all"` and `"+ops"`, which are plain names, let in every role or a whole group. Searching a line for quoted keywords would
miss `"a"ll`, and whatever an `@file` holds. So the test is the other way round: a rule with more keywords than its line spells bare is one that can't be judged.
The price is that an `@file` may list only names, and that a role named `"replication"` must lose its quotes. A test compares 21 clients under 27 files with a server's own answers.

## What went wrong

- **Handing back to Patroni lost 59 of 1,810 acknowledged writes.** The trial resumed Patroni while its old leader key was still
  there. It demoted the released primary, and promoted its old leader, a standby that lacked those writes. The steps now remove
  Patroni's state, and start the standbys last.
- **The adopted primary dropped every client.** The alarm opened each pipe that the postmaster had, and one had come down from a
  shell of root's. It now takes only the postmaster's own, and logs a failure.
- **An interrupted `adopt` could not be run again**, since the replica was by then running and held its lock. Found by rereading.
- Root's `adopt` left files that a host running as `cellmend` could not open. Also found by rereading; the trial runs its hosts as an ordinary user.
- The check for Patroni looks for its session, and once missed a standby on which Patroni had just started. It is made on every
  server, and again just before each is stopped.

## The rules in full

This is the detail behind [the manual](../docs/adoption.md), as of version 0.4.

### What an adoption changes

- Each setting that cellmend fixes takes that value, and replication becomes synchronous. So do subscriptions, and roles and databases with `synchronous_commit` off.
- Settings from outside the data directory, as on Debian, are copied into its `adopted.conf`, as they are when the server is stopped. One that awaits a restart gets its new value.
- The guard's own role is added. Roles with no SCRAM password, and `trust` lines, stop letting clients in without one.
- The primary's `pg_hba.conf` binds its standbys too, so a client that only a standby's file admits needs a line on the primary. A line that admits other machines with no TLS goes on doing so.
- Every standby is sent the WAL that the logical slots still need, while writes are stopped. Past 256 MiB it takes a whole copy instead, so let consumers catch up first.
- Physical slots are dropped, and standbys that you did not list lose their source.

### What `adopt` refuses

`adopt` repeats the checks of `inspect`. It also refuses:

- a replica whose shard has run before;
- a `pg_wal` that is a link, another mount, or a machine that lacks the programs of that version;
- an `include` that the data's move would break;
- an archive that has a later timeline than the primary's, as a trial restore can leave. It lists a folder. It asks pgBackRest, WAL-G, Barman or your `restore_command` for the next eight history files, as the server's user.

Then it prints `Ready`, and waits. A standby's replica with no `adopt` takes a whole copy while writes are stopped. With none on the primary's machine, the shard does not start.

### The cut-over

Once every replica answers, the primary is checked again. It is then given the guard's role, checkpointed and stopped, and its data directory is moved.
Each standby follows when it has replayed that last checkpoint. Afterwards, disable whatever started the old servers.

The primary goes on serving while any check fails, and both `adopt` and `cellmend explain SHARD` say why. A `hold` stops the cut-over there. It also waits:

- until the group's settings give up any unlogged tables, and vouch for any archive command of your own;
- while the archive is over 128 MiB behind;
- for up to a minute, for standbys that have lost their connection.

| At the cut-over | What happens |
| --- | --- |
| The archive lacks some files. | Every replica sets them aside, and the shard's primary archives them. Should they pass 256 MiB as the primary stops, the standbys take a whole copy. |
| A standby misses the last checkpoint. | Its data is set aside, and its replica takes a copy. |
| A logical consumer has not confirmed all WAL within 5 s. | It is disconnected, and its slot keeps the rest. |

| If `adopt` is interrupted | Then |
| --- | --- |
| before the cut-over | Its replica refuses to start, so no server is stopped. |
| during it | The shard waits, perhaps with writes stopped. The data is whole, in the old place or the new. |

Either way, run the same command to go on. A server that has crashed, or whose `pg_hba.conf` was edited while it was stopped, must be started again first.
To give up, hold the fleet and release each replica.

### Handing back

| What | How it leaves |
| --- | --- |
| Settings | Those from the fleet file, `--set` and `adopted.conf` are written into `postgresql.auto.conf`. A server whose `postgresql.conf` was outside its data, and that goes back to the same machine, reads that file again instead of `adopted.conf`. After a rewind or a copy, the files in the data are another server's. |
| The WAL archive | The server goes on archiving, so keep `cellmend-postgres` on its `PATH` if that is its command. What the archive lacks goes into its queue. `release` raises `wal_keep_size` to keep those files, and 256 MiB of later WAL, even with `archive_mode` off: reset it once the archive has them. It says where it has left copies, and names any file that you must archive by hand. |
| The guard's role | On the primary it has no login and no powers, and standbys replay that change. `DROP OWNED BY cellmend_guard; DROP ROLE cellmend_guard` removes it. Until then a standby's `pg_hba.conf` begins with two lines that reject it. |
| Access rules | If the server had its `pg_hba.conf` outside its data directory, and the rules have been edited since, `release` refuses until you have copied them to that file. |
| Unlogged tables | The primary keeps them, unless it was killed. |

### Measured

```sh
make build && sudo experiments/postgres/move.sh    # needs patroni and etcd; about a minute
```

It moves three servers of 171 MiB from Patroni 3.0.2 and back, while `psql` inserts rows. The hosts run as an ordinary user. With the data in
memory, on PostgreSQL 15 and 18 and a busy 32-core virtual machine, these were the longest pauses between two writes:

| Step | Pause |
| --- | --- |
| the cut-over, 7 runs | 0.24 to 0.60 s |
| the same, with a standby's `adopt` frozen for 2 s, killed and run again (`INTERRUPT=standby`), 3 runs | 2.2 to 2.3 s |
| handing back, 6 runs | 0.44 to 0.67 s |

In between it kills the primary three times under `pgbench`, whose balances must add up. These figures are of version 0.2. Following the steps above, no acknowledged
write was lost. The present `release` also runs `patronictl` for each replica: in one run on three crowded cores, handing back paused writes for 4.0 s, and the cut-over for 1.3 s.
On a real disk, add the time for a shutdown checkpoint on the primary, and then on the standbys.
