# Long MySQL transactions

## The problem

An `UPDATE` with 800 MB of binlog deposed a healthy primary in two of three tries, and its client got error 2013. A model found that while measuring the product at its limits.
The guard held the transaction several times over, 3.1 GB in all. Go can't preempt one large `clear` or `copy`, so the guard stood still for up to 5 s, and its followers called it silent.

## The options

| Option | Result |
| --- | --- |
| Allocate with `make`, and copy by the megabyte. | All three committed, but a guard still peaked at 3.1 GB. |
| Give each piece an index of its own in the log. | It was not built. Indexes would no longer map to GTIDs by addition, and each reader would have to pass over the pieces of a transaction that a failover had cut short. Older guards could not follow, so the pieces would have to wait for the whole fleet, and for any member that was away. |
| Map the log's files into memory. | It was not built. The pages count as the guard's, a cut would crash a reader, and each rewriting of a transaction would still copy it. |
| **Keep one entry for each transaction, and move its bytes in pieces.** | It is described below. |

## The design

Guards already sent a long entry in parts, several at once, but each end held the whole. Now neither does, for an entry of over 4 MiB.

- A primary passes over the events that its dump brings, and reads the transaction from the server's own binlog.
- `binlog.Transaction` reads its file again at each pass. A rewritten one, as for a time zone or a pinned column, is computed again at each pass too.
- The pieces go into a spool, which is a segment under another name. It is synced every 8 MiB, since one long sync would pass for a stalled disk. When it is whole and its checksum is right, it is renamed into the log.

So the log's files and the messages between guards are byte for byte what they were. No protocol level is needed, and a fleet that is half upgraded needs no rule.
A crash, a cut, a copy or a failover meets a whole entry or none, since nothing reads a spool. A primary spools without holding up a term change, and begins again if one has come between.

## What it costs

The primary's disk takes the whole entry before any follower gets a piece, where pieces with indexes of their own could overlap the two.
Memory still grows with the longest single event. That is one row with its old image, or a whole compressed transaction in its packed form.
A prepared XA transaction is read into memory if it is still open when its part of the log is trimmed.

## Measurements

Five updates of 800 MB each beside short writes, in two labs, on MySQL 8.4. The three replicas shared four cores and one busy disk, with a steal of 2 to 9%.

| | |
| --- | --- |
| Term changes | 0 |
| The largest guard's peak | 118 MB; 121 MB |
| The update, s | 8.6; 10.9; 9.8; 13.4; 8.3 |
| The pause of other writes, s | 8.0; 10.2; 9.2; 11.7; 7.6 |

In a lab with updates of 100 MB, the primary, one follower and both followers were each killed while a spool was being written, and a failover was ordered amid one.
All three replicas had each update whole or not at all, and none needed a copy. The same held with the previous build as a follower, and as the primary.
