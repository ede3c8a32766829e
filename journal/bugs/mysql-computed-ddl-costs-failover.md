# Unsafe MySQL DDL whose text a query computes costs a failover

The docs admit it, and `cases/open/mysql-computed-ddl-costs-failover` shows it. It stays open. No data is lost.

The port can't see the text, and the binlog has it only when the statement can no longer be refused. So the only cure is to refuse unforeseen text beforehand.
A far narrower refusal of such text [was built and undone](../mysql-settings-that-rows-read.md#what-it-leaves), since it met ordinary migrations and procedures. This one would meet all of those, and more.
