# What the fixes of 0.3 cost in the drills

The `headline` and `failover` drills ran at the size `one-machine`, on a 32-core virtual machine, with 36a804e and the new code in turn, three times each.
[The manual](../docs/performance.md#this-version-against-02) has the runs of 1d2560d. Each fix's own cost is in its file in bugs/.

An earlier set, of 8bb1767, met a crowded physical host: the machine's processors waited 211 to 443 s for it in each run, against 2 to 17 s in the later set. These are not figures to quote.

| Milliseconds | 36a804e | 8bb1767 |
| --- | --- | --- |
| `headline`: a wrong setting, p99 | 594; 1,565; 1,679 | 61; 42; 20 |
| `headline`: a killed primary, median | 95; 1,747; 1,599 | 29; 320; 45 |
| `failover`: a killed primary, median | 79; 1,838; 539 | 297; 43; 185 |
| `failover`: a primary that is cut off, slowest | 3,519; 1,668; 1,805 | 12,427; 1,860; 1,734 |

The first `failover` of 8bb1767 failed, with needless failovers for `primary-not-leading` after its slow step. That was before [the work on a shortage of processors](short-of-processors.md).
Its cause was not found, and it did not come back in one smaller run or in the later set.
