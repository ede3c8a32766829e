# What a MySQL guard costs

All runs were on MySQL 8.4, with three replicas, the control plane and the load on four cores of a crowded virtual machine, on tmpfs.
The same work cost up to twice as much from one run to the next, so only large gaps mean anything.
sysbench was not installed, so the load was a small Go program with the statements of its `oltp_write_only` and `oltp_point_select`.

## One hot shard

With 128 writers a transaction cost the primary's guard 454 µs, and its server 754. Each follower's guard took 72. This is where the primary's guard spent its time.

| Work | Share |
| --- | --- |
| reading and writing the sockets of sessions, 24 calls for each transaction | 35% |
| the Go runtime's monitor thread | 10% |
| waiting for sockets | 6% |
| taking transactions from the binlog | 5% |
| confirming the term | 4% |
| asking the server what it has committed; looking at its binlog's size instead | 3%; 3% |
| checking pages; weighing clients' threads; screening statements | 3%; 3%; 2% |

Nothing of the engine's own is above 5%, since commits share their batches. The cost is the port's hop for each statement, so nothing was changed here.

## Reads on a follower

A read must wait for another member's word on how stale its rows are. The port asked only once the server had answered, and now asks as the request comes.

| One client's reads a second | |
| --- | --- |
| asking after the answer | 1,980; 2,078 |
| **asking beside the server's work** | 2,761; 2,524; 2,841; 2,200 under a profiler |
| the same, with one member asked before the others (`experiments/staleness/ask-one-first.patch`) | 2,104 with a steal of 7%; 1,971 under a profiler |

Each answer on a follower still waits for a query of the server's GTIDs, which is 13% of the guard's time, and two more hand-offs between threads. That is the next thing to cut.

## Counters in a planned move

The successor raised each `AUTO_INCREMENT` counter by an `ALTER TABLE`. If the table has no trigger, it now writes a row with the last number and rolls that back, as it already did beside a prepared transaction.
With 600 such tables its promotion took 1.37 and 0.98 s, where it had taken 1.52 and 1.55. It was not timed on a disk, where each `ALTER TABLE` also syncs. The pause still grows with those tables.
