# Access rules that follow the primary

## The problem

`pg_hba.conf` is not in the WAL. A role that the primary's file refused got in after a switchover.

## Options

They were weighed on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| refuse a switchover between replicas that differ | A failover can't be refused. |
| send the file beside the log, in fetches | It needs its own order, durability and copy rules, and a replica that missed the last fetch may still be promoted. |
| a logical message in the WAL | Someone must decode every record, and keep the last one after the log is trimmed. |
| a table | Its database can be dropped, and it shows in users' dumps. |
| copy the primary's files over each standby's | Included files may be anywhere, and a standby's stricter rules would be lost. |
| **the parsed rules, as the comment on the guard's role** | It is in a shared catalog, so the quorum, rewinds and copies carry it with no new code. |

Any role can read a comment, and only a superuser the rules, so they are encrypted under the guard's secret. That also tells them from another cluster's, after a restore of roles.

## After a promotion

The first design had each primary share its own file. That only delays the fault: the new primary shares its open file, and the rule is gone. Applying the old rules for ever is no better,
since no edit could lift them. So a new primary adds its rules to those that it finds, and only an edit replaces them all.

That leaves a trap: the operator edits a file that never had the rule. So a standby's file follows the primary's until someone edits it there, and where that can't be, an alert
lists the inherited rules. Such an edit is also kept outside the data, or a repair by whole copy would undo it.

A primary refuses a client only once its rules have a write quorum. So a rule that has been seen to work survives any failover. One that no client has met can be lost if the primary dies within 100 ms of the edit.

`pg_ident.conf` needs nothing. Only a `map=` option uses it, and a line with any option refuses its clients.

## Bytes and address families

The matcher was written from the manual, and let in two kinds of client that the server refuses. A database's default `client_encoding` changed the names in the guard's own query, so `reject` for an accented role
matched nobody. And Go's `net.IPNet` takes an IPv4-mapped network to hold IPv4 clients, which the server does not. Pinning the encoding cures only the first symptom: the server compares raw bytes, and JSON, which carries the
rules to the standbys, replaces any that are not UTF-8. So the rules now leave the server in hex, and keep such bytes as private code points, which older replicas can still read.
`TestGeneratedRulesAdmitJustWhomTheServerDoes` compares the two on generated files and clients, in both directions.

## A standby that is behind

It admitted a role until it had replayed the rule, for as long as a reader held replay up. The options were weighed on paper, and the last was built.

| Option | Why not |
| --- | --- |
| each login waits until replay reaches the end of the log | It adds a feed and a probe, up to 150 ms, to every login on a busy shard, and shuts a standby whose replay merely waits for a long query. |
| each login asks the primary | It costs a round trip between cells, and puts the standbys' logins on the primary. |
| the primary names its last edit beside the log | It misses passwords, memberships and dropped roles, and needs an upgraded primary. |
| **the follower notes each commit that invalidates a shared catalog** | A login waits only for those. It costs a second pass over each chunk. |

That leaves a standby that has not been sent the change. It can't know, so it stops taking clients a second after its last news. The cost is real: a shard with no primary takes no new readers. We kept one way in, for
a superuser on the same machine, since otherwise nobody could end the query that holds replay up.

## The rules in full

This is the detail behind [the manual](../docs/postgres.md), as of version 0.4.

The port offers TLS with the host's certificate, which `sslmode=verify-full sslrootcert=certs/ca.crt` checks. It applies the `host`, `hostssl` and `hostnossl` lines of `pg_hba.conf` in the
replica's `postgres/current/data/`, and the server then asks for a SCRAM password, even where a line says `trust`. A new
cluster's file requires TLS, except from a loopback address. Declare the rules in the fleet file, or edit the file on the primary: that takes effect at once, and
every replica applies its rules as well as its own. A replica's own edited file outlasts a rewind or a copy, unless it names other files.

A line with another method (`cert`, `ldap`, `gss`, `ident` and so on), an option, a host name or a regular expression refuses
every client that it might match. So does a line with a keyword or a `+role` in quotes, such as `"all"`, or in an `@file`: the server does not
show whether it is a plain name. Other names may be quoted. `apply` refuses such a line. One that is written by hand raises an alert, and if the rules then admit
nobody, `status` shows the shard as shut to new clients.
A file with an error raises an alert, and the last good rules stay until the replica restarts. One that is missing, or is a link out of the data directory, raises an alert,
and the last rules stay.

The guard logs in as a superuser of its own, `cellmend_guard`, which the port refuses to every client. Its password is random, and each replica keeps it in its
`postgres/current/ledger`. Changes to other roles, and the defaults of a role or database, do not lock it out. If its password or login is altered, as
by restoring another cluster's roles, the primary's guard puts that right within about 100 ms of the commit, or raises an alert.

Replicas that rebuild their data are exempt. They reach the primary's port over TLS, with each side checking the other's certificate.

## The rules in version 0.4

Edit `pg_hba.conf` on the primary. Its rules, with those of the files that it names, enter the log within 100 ms, and before they refuse any client. Every
replica applies them as well as its own, so no switchover, failover, rewind or copy lets in a client that the primary refused.

A standby admits nobody whom the primary now refuses, whether for a rule, a membership, a password or a dropped role. It takes a client only if it has heard from its primary within the last second, has all that
was committed then, and has replayed each such change. Otherwise the client waits for up to 3 s, and then gets `57P03`. So a standby that is cut off, or has no primary, takes no new sessions after a second, and keeps those that it has.
The one exception is a superuser on the replica's own machine, who is judged by what the standby has replayed. A standby that restarts admits nobody until it has replayed all that it had before.

| A standby's own `pg_hba.conf` | While it is a standby | Once it is promoted |
| --- | --- | --- |
| has not been edited there | follows the primary's, within a second | is the shard's, with the same rules as before |
| has been edited there, or the primary's names other files | stays as it is, and a client must pass both. A copy or rewind keeps it too, unless it names other files. | If the rules differ, both go on applying, with an alert. `cellmend_hba.inherited`, beside the file, lists the earlier ones. The next edit of the file replaces them. |

The rules are kept, encrypted, as the comment on the role `cellmend_guard`, and on the tablespace `pg_global`, which no restore of roles changes. The primary puts either back within a second, and while both are gone standbys hold new clients. `samehost` and `samenet` mean the machine that applies the rule. `pg_ident.conf` admits nobody, since
every method that could use it [refuses its clients](../docs/postgres.md#access).
