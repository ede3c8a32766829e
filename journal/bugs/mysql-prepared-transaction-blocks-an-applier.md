# A prepared XA transaction stopped MySQL followers for good

A tester, a model, found two ways. In both, an applier waited for a lock of a prepared transaction whose outcome was later in the log. The follower only showed as lagging, and a failover to it never ended.

- A restarted server gives a prepared transaction no shared locks back. As a primary it then took an update of a foreign key's parent, which a follower still had locked.
  The guard now asks who holds the lock, and restarts the server, which frees it there too. That ends the follower's sessions.
- In a table with no primary key, an applier searches by another index than the primary, and meets the prepared transaction's row. No restart frees that.
  The port now refuses an XA transaction's writes to such a table. To roll the transaction back and prepare it later would not do, since two of them can block each other.

`TestAFollowerGetsPastALockThatItsPrimaryHasLost` and `TestAnXATransactionWritesNoTableWithoutAKey` show them.

A tester found that the refusal first went by any word of a write. It now goes by the written tables. A name with no schema is still refused if any schema's table of that name has no key.

A tester, a model, found that the refusal missed a cascade into a table with no primary key, if the statement named its parent with a schema. `TestAnXATransactionWritesNoTableWithoutAKey` now has that too.
