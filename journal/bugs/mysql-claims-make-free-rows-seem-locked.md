# After DDL, `SKIP LOCKED` passed over free rows

The docs admitted it, and an outside check, by a model, listed it. A [claim](../mysql-claims.md) locks a range `FOR SHARE`, so a queue could seem empty, and `NOWAIT` could fail.

Now a command that may reach either clause takes turns with the claims. The screen already knows where each name leads, so that covers routines, triggers and prepared texts. Computed text always counts.
A claim holds such commands back for at most 0.1 s while earlier ones end, and otherwise tries later. One that never ends keeps the rows from being compared. `TestNoClaimMakesAFreeRowSeemLocked` shows it.

Three ways with no row locks were thought through, and none was built:

- A snapshot has no known place in the log, since commits go in groups.
- To sum before and after the claim misses a row that comes and goes in between, as a queue's do. Followers would then count as damaged.
- `LOCK TABLES ... READ` is not noticed by either clause, but waits for every open transaction on the table.

A second fault was found by reading. A new primary looked for unpaid claims only in the last 100,000 entries, which a busy shard writes in seconds. It now looks through all the log that it keeps.
