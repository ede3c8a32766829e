# A delete from a table with no key held a MySQL failover up

An outside check, by a model, deleted half of a table of 100,000 rows with no primary key, and then lost the primary. Writes went on only after 44 s.

An applier finds such rows by hashing those of one event, and scanning the table, or an index, until it has met them all. MySQL ends an event at 8 KiB, so the table was scanned hundreds of times.
A shard's `binlog_row_event_max_size` now defaults to 1 MiB. In one run of the same case, on crowded cores, writes went on after 1.5 s.

The work still grows with the table's size times the change's, so a far larger table can still hold a failover up. That is why a primary key is required by default.
A session that changes many rows now keeps up to 1 MiB of them in memory, and so does each applier.

`TestAFollowerScansATableWithNoKeyOnceForManyRows` counts the rows that a follower reads.
