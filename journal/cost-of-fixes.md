# What the fixes of 0.3 cost in the drills

The `headline` and `failover` drills ran at the size `one-machine`, on a 32-core virtual machine, with 36a804e and the new code in turn, three times each.
[Another entry](figures-0.4.md#version-03-against-02) has the runs of 7523d05. Their processors waited 2 to 5 s for the physical host, but 65 s in the first of 36a804e.
The two drills together took 2,025 to 2,064 s of processor time, against 2,171 to 2,358 s. They use simdb, so they show nothing of what PostgreSQL's fixes cost. Each fix's own cost is in its file in bugs/.

The set before that was of 1d2560d, and every promise held.

| Milliseconds | 36a804e | 1d2560d |
| --- | --- | --- |
| `headline`: a wrong setting with the global store down: median | 14.9; 12.7; 16.4 | 4.9; 5.0; 4.6 |
| p99 | 31; 27; 39 | 12; 11; 9.8 |
| `headline`: a killed primary's outage: median | 48; 44; 57 | 52; 37; 40 |
| slowest of 521 | 161; 187; 271 | 203; 120; 92 |
| `failover`: a killed primary's outage: median | 47; 54; 56 | 42; 36; 35 |
| p99 | 161; 215; 174 | 87; 67; 63 |
| a frozen primary: slowest of 60 | 1,148; 1,157; 1,159 | 1,101; 1,089; 1,095 |
| a stalled disk: slowest of 60 | 1,119; 1,125; 1,119 | 1,099; 1,096; 1,091 |
| a primary that is cut off: slowest of 60 | 1,531; 1,491; 1,345 | **1,276; 1,298; 1,275** |
| a cell that loses power: slowest | 826; 668; 832 | 674; 610; 634 |

A still earlier set, of 8bb1767, met a crowded physical host: the machine's processors waited 211 to 443 s for it in each run, against 2 to 17 s for 1d2560d. These are not figures to quote.

| Milliseconds | 36a804e | 8bb1767 |
| --- | --- | --- |
| `headline`: a wrong setting, p99 | 594; 1,565; 1,679 | 61; 42; 20 |
| `headline`: a killed primary, median | 95; 1,747; 1,599 | 29; 320; 45 |
| `failover`: a killed primary, median | 79; 1,838; 539 | 297; 43; 185 |
| `failover`: a primary that is cut off, slowest | 3,519; 1,668; 1,805 | 12,427; 1,860; 1,734 |

The first `failover` of 8bb1767 failed, with needless failovers for `primary-not-leading` after its slow step. That was before [the work on a shortage of processors](short-of-processors.md).
Its cause was not found, and it did not come back in one smaller run or in the later sets.
