# A planned MySQL move repeated AUTO_INCREMENT values in three more ways

An outside check, by a model, found all three. Each `switchover` reported success.

**Closed tables.** With more tables than `table_definition_cache`, 208 of 600 gave a number again. `information_schema.tables` gives the next number of a table that InnoDB has open, and the last of any other.
The census now reads each counter within a query that opens its table. It trusts the list only to show that a counter has not moved since.
A listed value that equals the earlier reading shows that only if no table can have been closed. Otherwise the table is read again while clients are held, so such a shard's pause is longer.
A table that there is no time for is handed on with one number more. `innodb_tablestats` could not say which tables are open, and is [too slow](mysql-counters-stop-after-half-a-second.md) in any case.

**A `READ ONLY` database.** The successor's `ALTER TABLE` got error 3989, which it only logged. The move now fails, and names the tables. That also stops a move if such a table has merely lost its last rows.
To make the database writable on the successor alone would avoid that, but a crash would then leave the replicas different.
Two other refusals of that `ALTER TABLE` are ruled out too, by turning off `sql_require_primary_key` and `innodb_strict_mode` for it.

**`transaction_isolation=READ-UNCOMMITTED`.** The census counted the row of a transaction that the move then ended. It now sets its own isolation.

`TestAPlannedMoveHandsOnTheCountersOfClosedTables`, `TestAMoveIsGivenUpIfAReadOnlyDatabaseHasACounterToHandOn` and `TestACensusCountsNoUncommittedRow` show them.
