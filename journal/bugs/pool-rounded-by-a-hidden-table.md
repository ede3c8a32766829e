# A pooled function rounded by the table that a temporary one hid

A check by a model made a temporary table with the name of a lasting one, and more decimals. A function with a `%ROWTYPE` variable of that name turned 1.25 into 1.

An earlier session had compiled the function in that backend, and PL/pgSQL looks up a variable's type only once.

The pool now knows the names of lasting types that stand in a function's declarations. A transaction that begins by giving one to a temporary object gets a backend that has served nobody.
If it is too late for that, the session keeps its backend, and each request that may run one of the database's functions fails with SQLSTATE 0A000.
To close each backend that has run a function with such a variable would be simpler, but nearly all functions have one, since a temporary table can also hide `text`.

It costs such a transaction a login, and each full reading of the code a row for each type. Neither was measured. The refusal also covers functions that do not use the hidden name.

Six cases of `TestNoCacheOfABackendCarriesOneSessionsRightsOrStateToAnother` cover it. A table that is made by `EXECUTE` is still missed: `cases/open/pool-rounds-by-the-table-that-a-temporary-one-hides`.

The tester of this fix, a model, found that it takes a plain `ALTER TABLE` for the giving of a name, and so refuses some migrations. That is open: `cases/open/pool-refuses-alter-table-beside-a-temporary-table`.
The fix stays, since an error is better than a rounded amount. Counting only a temporary `CREATE`, a name in `pg_temp` and `RENAME TO` has not been tried.
