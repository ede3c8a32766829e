# A recovery of MySQL to a point in time brought nothing, and exited 0

The recipe in docs/mysql.md was run against a replica whose server had restarted after the chosen time. `mysqlbinlog --stop-datetime` printed no transaction, and the recovered server lacked both rows.
That was before any release could serve the log.

A dump begins with a format event, which the guard takes from its server's present binlog. That event has the time of the server's start, and `mysqlbinlog` stops at the first event that is late enough.
The guard now clears the time. `TestAConsumerGetsOnlyWhatHasAQuorumAndThatItLacks` reads up to a time before a restart.
