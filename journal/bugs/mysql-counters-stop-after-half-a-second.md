# A planned MySQL move gave ids again, with many tables

An outside check, by a model, found it. Each of the two primaries stopped [handing on counters](mysql-number-comes-twice.md) after 0.5 s, and `switchover` succeeded. With 1,800 tables, 27 of 31 ids came again.

No limit now leaves a counter out. The primary compares counters with rows before it holds clients. Once they are held it lists the counters in one query, and looks only at those that have moved.
One that it has no time for is handed on unseen. If it can't log them, the move is refused.

The successor raises all of them, eight at a time, and reports each as progress. Beside a prepared XA transaction no `ALTER TABLE` gets its lock, so it first writes a row with the last number and rolls that back.
If the table refuses that row, as a `CHECK` may, one of its own rows gets the number instead, and that is rolled back. A table with no such row is a known issue.

Two steps of the pause still grow: the one query with all tables, and the successor's work with the tables whose last numbers were rolled back. A read-only follower can't do that earlier.
`information_schema.innodb_tablestats` was tried for the query, and took 3.3 to 3.7 s for 5,000 tables where `tables` took 0.2 to 0.3 s, on crowded cores.

A lab with 1,800 tables and one writer was moved three times with each build, in turn, on tmpfs. Its three cores also ran other labs and tests, so the times are rough.

| Tables whose last id was rolled back | Ids given again, before | After | The writer's pause, before | After |
| --- | --- | --- | --- | --- |
| 0 | | | 0.65 to 0.79 s | 0.22 to 0.23 s |
| 30 | 16 to 21 | 0 | 0.72 to 0.83 s | 0.60 to 0.98 s |
| 1,800 | 1,694 to 1,742 | 0 | 1.2 to 1.4 s | 6.6 to 25 s |

`switchover` itself took 2.0 to 9.2 s, where it had taken 0.6 to 1.0 s.

`TestAPlannedMoveHandsOnEveryCounter` and `TestAMoveThatCannotHandOnTheCountersIsGivenUp` show it.
