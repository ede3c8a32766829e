# The wait for a killed primary's lease grew with its data

A model that had not written the code traced this, from [a builder's figures](../postgres-promotion.md#keeping-the-proof-ready). Nothing was lost, but each such failover was late by up to the lease.

A term change need not wait for the old primary's lease once its host has seen it exit. The first guess was that a large process is slow to exit. The logs showed otherwise:
the host saw the exit at once, and had started the replica again before the term change asked. It then reported a running process with the old boot id,
since a run stores its own only when it has opened its data. That took 700 ms for 1.5 GB, and the wait was 617 ms.

A host now remembers the boot id of the run that was over before its latest start, and reports it. That is the same fact as "not running" was a moment earlier, and no two runs share a boot id.
A host that is older or has restarted reports none, and the term change waits as before. The process's uptime could have told the runs apart too, but only by comparing two machines' clocks.

These are from `cases/slow/outage-grows-with-data` with 2 GB as its last size, on three crowded cores. The builds took turns, and other work ran beside the first two pairs. Each cell has 64 MB, 1 GB and 2 GB, in ms.

| Build | Wait for the lease | Pause of writes, as the repair saw it | Outage, as a client saw it |
| --- | --- | --- | --- |
| before | 70; 246; 358 | 435; 957; 1,900 | 810; 3,090; 3,140 |
| after | 1; 2; 1 | 467; 857; 849 | 570; 1,030; 1,010 |
| before | 70; 1; 332 | 373; 2,300; 809 | 2,840; 2,220; 2,740 |
| after | 1; 1; 1 | 407; 1,100; 676 | 2,700; 2,750; 730 |
| before | 67; 290; 1 | 511; 710; 1,200 | 620; 860; 2,700 |
| after | 5; 3; 3 | 337; 650; 664 | 470; 840; 720 |

The step for files still grows. Several of the client's outages, with either build, are about 2 s longer than the pause. That is its timeout for a login, and was not traced.

`TestAFailoverOutlastsThePrimarysLeaseUnlessItIsKnownToHaveStopped/its_next_run_loads` fails without the fix. `TestOnlyTheEndOfTheRecordsOwnRunCutsItsLeaseShort` shows that an earlier run's end counts for nothing.
