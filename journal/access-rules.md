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
