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
