# A trigger that turned `foreign_key_checks` off lost rows on MySQL followers

A tester, a model, found it. A trigger replaced a parent with the checks off, so the primary kept its children. Both followers deleted them, and a failover lost them.

The binlog has no rows for a cascade. An applier takes the variable from a statement's first event, and a trigger's or a function's rows belong to the statement that ran it.

The port now refuses a statement that may both run such a trigger or function, and update or delete a row whose children cascade.
On a server with such a trigger, the guard turns the checks off in the log for each statement in which nothing cascades, so that an orphan stops no applier. It undoes by a failover what the port could not foresee.
`TestATriggerThatTurnsKeyChecksOffLeavesTheSameRowsEverywhere` shows all three.

To split the statement in the log would have refused less. But MySQL begins no new event when the variable changes, so rows with both values can share one.
The refusal goes by names in any schema, so it also meets a few statements that were harmless.

A tester, a model, found two faults in the first fix. It refused `FOR UPDATE`, `REPLACE()`, and writes of another kind than the trigger's. And it looked only for events with different values, so an orphan in a shared event stopped both followers.

A tester, a model, then read that `UPDATE (a JOIN b)` was taken for a function's call, and so passed. The same test now has that statement, and failed without the cure.
