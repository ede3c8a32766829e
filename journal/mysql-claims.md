# How MySQL replicas compare their tables

The [screen](mysql-screen.md) can be wrong, and can't see what differs between hosts. So after DDL the primary logs *claims*: a digest of a table's definition, and a checksum of a range of its rows.
Two servers can be compared only at the same entry of the log, and the choice was how to get there.

| Way | Outcome |
| --- | --- |
| A snapshot on each server, right after the statement | The primary must hold acknowledgements until it has one. A crash or the next `ALTER` loses it, and it can't be taken again. |
| A mark in the log, a snapshot there, and a later verdict | Commits go in groups, so the primary can't stop at a chosen entry. Followers must store digests. |
| Digests in each replica's status, for agents to compare | It needs the same snapshots, and a new field through every layer. |
| **One transaction that locks a range, sums it and logs the sum** | Chosen, and the only one built. The locks make the sum true at its place in the log. Nothing is stored, and any claim can be tried again. |

- A claim is a comment on a write that changes nothing, so older guards apply it unread. The follower tests it before its server gets it, so a crash can't skip the test.
- Ranges are locked with `NOWAIT`, and shrink when a row is in use. Only a range of one row waits. Clients' own `NOWAIT` and `SKIP LOCKED` [take turns with them](bugs/mysql-claims-make-free-rows-seem-locked.md).
- Which tables a statement may have changed is decided from its bare words, with no grammar and none of the screen's code.
- Each claim says how far all statements have been compared. A new primary reads that from the log, and makes the rest.

## Cost

Three runs each, in turn, with one Python client on a lab of three replicas, on tmpfs, with MySQL 8.4.2. Its four cores were heavily shared, so the figures are rough.
"After" has every change since `92c9a090`, among them the screen, the sync after DDL, and the round trip for a write within a transaction.

| | `92c9a090` | After |
| --- | --- | --- |
| `INSERT`, median | 0.8 to 1.3 ms | 1.1 to 1.4 ms |
| A transaction of three `UPDATE`s, median | 1.9 to 3.0 ms | 2.8 to 3.4 ms |
| `CREATE TABLE`, median of 60 in a row | 3 to 8 ms | 21 to 39 ms |
| `ALTER TABLE ... FORCE` of 250 MB | 1.4 to 2.0 s | 1.6 to 2.3 s |
| From its answer to its last claim | | 3.8 to 6.0 s, for 32 to 42 claims |

`TestRandomStatementsLeaveReplicasAlike` ran about 19,000 commands with claims, and found [one true difference](bugs/mysql-rebuild-promotes-a-timestamp.md). After its fix, about 20,000 more found none. Neither run had a false alarm.

## Wrong guesses

- That `information_schema` is the same on sound replicas. After a `CREATE TABLE ... SELECT` of a column with `DEFAULT (0xff)`, only one of the two shows the default.
  The digest now takes `SHOW CREATE TABLE`, less what a second parse spells differently, and only types and collations from `information_schema`.
- That `SHOW CREATE TABLE` then differs only in collations. A column that comes from an outer join has `DEFAULT NULL` only on followers. A scratch test of twelve odd queries, in two modes, found nothing else.
- That a table keeps its name until it is compared. A `RENAME` that ran while rows were owed now passes the debt on.

## What stays open

**The primary is lost between a statement and its claims.** Then nobody knows what it computed. To keep followers from leading meanwhile would end every shard whose primary dies just after any DDL.
To hold the client's answer would double each `ALTER`, and other sessions would see the rows anyway. So the successor's tables become the shard's, and an old primary that differs is reported and takes a copy.

**The primary is trusted**, since its rows are those that clients have seen. If its own disk has silently changed a table, an `ALTER` of that table has sound followers take its copy.

Views, routines, accounts and the content of secondary indexes are not compared.
