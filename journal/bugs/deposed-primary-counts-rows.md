# A deposed PostgreSQL primary could give a wrong count of changed rows

**Found** by an outside check, by a model. The manual admitted it.

**What happened.** Inside a transaction, a primary that had been replaced answered `UPDATE 1` from its old rows. The commit then failed, but the client had been told of a row that may have been deleted.

**Why.** Such an answer rested on the lease alone, to save a round trip. A machine that is paused with its clocks stopped outlives its lease unawares.

**The fix.** It now needs what a read needs, as [on MySQL](mysql-deposed-primary-counts-rows.md). `BEGIN`, `SET` and `SAVEPOINT` still do not wait.

**Cost.** Each such write waits for a round trip to a follower, beside its own work, unless the group has `reads: lease`. That was not measured again, but it is large: it gives back four of the five rounds
[whose saving](../statement-cost.md) took TPC-B from 0.30 of a plain server's rate to 0.44, and from 0.14 to 0.47 over round trips of 2 ms.

**Test.** `TestADeposedPrimaryGivesOnlyTheAnswersThatItsModeAllows`, in which two forms failed without the fix.
