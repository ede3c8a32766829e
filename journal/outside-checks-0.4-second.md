# Second outside check of 0.4

A model that wrote none of 0.4 read its new mechanisms, and tried them on the real programs, on one machine. Each find showed in two runs or two forms, and the same run passed with its trigger left out.
PostgreSQL was 15 unless 18 is named. Most runs that found nothing were made once. [The review of changed tests](changed-tests-0.4.md) is apart.

## Finds

| Find | How it showed | Control | Outcome |
| --- | --- | --- | --- |
| A changed password had no effect on a machine that was upgraded from 0.3. | The old `password` stayed beside the new verifier, and won. Replicas took the old password and refused the new. | a fleet that began at 0.4 | Fixed: the verifier wins. |
| A declared `reject` rule with a host name or a pattern shut every client out. | `apply` succeeded, nobody could log in, and `faults` listed none. | a `reject` by address | Fixed: `apply` refuses the line. |
| `protect` gave the operator's own keys in `certs/` to root. | A simdb gateway's `client.key` and a gateway's `--tls-key` could not be read, at each start. | the keys in another directory | Fixed: they are left readable. |
| An observer vanished after the authority was replaced by 0.3's steps, which have no `apply`. | It stopped following, `status` and `roll` left it out, and the shard was healthy. A later `apply` mended it. | the same with the `apply` | It is now the fault `not-placed`, which names `apply`. |

Each script passed when it was run again after its fix.

## Limits that were seen

- An agent that was off during the upgrade, and returns at 0.3, places a replacement that its shard refuses. `faults` says so, and the shard is whole once an agent of 0.4 runs in that cell.
- A replica's own port ignores `cellmend.shard`, even if that names another shard. With `sslmode=disable` a gateway can't see a host's name, and goes by the database's.
- A viewer sees a declared value where the server quotes it in an error, as for a missing library or a wrong address.
- A key that 0.3 took at another shard's port can afterwards be read only with `LOCALGET`.

## What held

| Mechanism | Tried |
| --- | --- |
| Naming a shard | By option and by TLS name: `pg_dumpall`, `pg_restore -C -j2`, `vacuumdb -a`, `pg_basebackup`, a logical slot, a cancel, a standby, a switchover, and wrong names. |
| Refused restores | Eight forms, among them CRLF, `psql -1`, a pipe, one section and one table. None filled another shard's database. |
| Sequences, on 15 and 18 | Thirteen copies of a template: closed, renamed, cloned, read-only, with a timeout, a role, a missing library or no connections. Then a failover, and a term that kept the primary. A replication login, and on 18 a login trigger, drew too. No value came twice. |
| Sequences and prepared transactions | Six kinds of prepared transaction through a failover, among them one that alters a sequence and one that drops it. None held up another table's draws. |
| Stale standbys | 1,083 reads with a bound of 2 s, in procedures, chained transactions and queries of several, through blocked replay, each member frozen, and a switchover. None was too old. |
| Holds and modes on hosts | Every store emptied, with a host away that had an older hold, release or mode. The newest order won in all five runs. |
| A host's key, from 0.3 | The finishing `apply` with an observer's host, store or cell down, or before the roll. A replacement from 0.3 still pending. Two replacements in a row with no global store, on both engines. No replica was locked out. |
| A new address | One machine, all, two that trade addresses, and one with no global store, on simdb. One drained, and all, on PostgreSQL. Each kept its members and data. Stores were not moved. |
| simdb's keys | Two first groups and a later one, through an upgrade, both gateways and the loss of every store. Wrong values of `--key-shards` were refused. |
| Users | All four kinds of unit ran as their own users after `protect`, with no systemd. |
| Viewers | No `ldapbindpasswd`, RADIUS secret, declared command or accepted rule was shown. |
| Access rules | Twelve other unsupported or wrong lines were refused, and clients still logged in. |
