# `@@gtid_purged` named transactions that a MySQL replica still served

The docs admitted it. A server's own binlog begins anew at each start, so it calls all earlier GTIDs purged. A reader that checks that first would give up its place, though the guard's log has it.

The port now puts the log's own set into a short `SELECT` or `SHOW VARIABLES` that asks for the variable. `TestThePurgedGTIDsAreThoseThatNoConsumerCanGet` shows it.

The variable itself can't be corrected, since a server only lets that set grow. The port also covers a pattern with `gtid` in it, and a short `SELECT` from `performance_schema` that has that word.
A prepared statement, a stored program and a list of all variables still give the server's value.
`SHOW BINARY LOGS` is unchanged, since a request by file is refused anyway. By its source, Debezium checks its place against that list only if it has no GTIDs.
The case `mysql-purged-gtids-by-another-way` shows what is left.
