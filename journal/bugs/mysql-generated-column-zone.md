# A column computed from a TIMESTAMP differed on MySQL's followers

A model found it, in trials of what an applier computes by itself. A stored column `DATE(at)` had one day on the primary and another on its follower. A `CHECK` of that kind could stop every applier.

An applier computes such columns again, in the time zone of the transaction's `BEGIN` event. That has a zone only if the first write used one. Without it, the applier keeps the zone of whatever it ran last.
So even a session that set nothing was harmed by one that had. Plain replication of 8.4.2 and 9.6.0 does the same.

The intake now writes the session's zone into the `BEGIN` of every transaction that may reach such a table. [The design](../mysql-settings-that-rows-read.md) has the rule and its cost.
`TestAColumnThatIsComputedFromATimestampHasItsWritersZone` shows it.

## Two fixes that failed

The first took every `SET` that the port saw for done. The second took only one before all work, and had each follower's feeder put the shard's zone back.
Testers, who were models, then got other values on followers, readers of the log and recovered backups:

| Route | Cause |
| --- | --- |
| `COM_CHANGE_USER` | The port kept the last user's zone. |
| a write that was prepared before the `SET` | Its text was not kept. |
| a `SET` that was only prepared, or in a branch, a trigger, a function or a `SET_VAR` hint | The value came from the text. |
| a zone that was set, used and set back | The binlog has the first write's. |
| a zone that was declared while sessions were open | A session that set nothing was taken to have the server's present zone. |
| a reader, a recovery, an older follower, or a feeder that had begun anew | Only a running feeder put the zone back. |

Reading then showed more: a stored column over a virtual one, a generated `TIMESTAMP`, `EXTRACT(WEEK ...)` and a cascade. A trial showed that a `sql_mode` set amid a transaction does the same.
The tests of `internal/mysql/computed_test.go` have these routes.
