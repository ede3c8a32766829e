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
