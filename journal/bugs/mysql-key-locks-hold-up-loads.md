# The port's locks on MySQL foreign keys held loads and traffic up

A tester, a model, found these in the [fix for cascades](mysql-cascade-meets-a-later-child.md), before its release. `TestLoadsAndTrafficDoNotHoldEachOtherUp` shows them all.

**A bulk `INSERT` hung.** A session's first write to a child table is now walked, and the walk made a pass over the whole statement for each of its rows.
One of 1 MB had not ended after 200 s, and kept a core busy after its client had left. It now makes one pass, and 50,000 rows took 0.6 to 1.6 s in all, on crowded cores.

**A dump made every update of a parent wait for the last.** It creates a child before its parent, and a key with no parent counted as one that is not unique.
Databases are not told apart, so that held for the original while a copy was loaded. Such a key has no parent to share, and no longer counts.

**A load under `LOCK TABLES` deadlocked with those that waited for its table.** The port forgot the lock after a command of 16 MiB, a `COMMIT`, a `SHOW` or any error.
It now keeps it, unless the `COMMIT` chains, the failed statement is an `ALTER TABLE`, or the command is long.
A first fix trusted a long command too. The next tester, a model, had its unread end unlock the tables and write a child that the followers then lost (`mysql-long-command-unlocks-its-tables`).
So such a load can still get error 1205.

**A `SELECT ... FOR UPDATE` counted as a change of its table**, and no longer does.

A load outside `LOCK TABLES` still waits for transactions on a table of the parent's name in another database.
