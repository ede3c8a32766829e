# MySQL gave an AUTO_INCREMENT value twice across a switchover

An outside check, by a model, found it. A client heard the value 2 and rolled back. After a switchover, the next client got 2. A follower's counter moves only with committed rows.

Once a planned move has let the transactions end, the primary logs the counters that are ahead of their rows, in a comment of a statement that does nothing. Its successor raises its own, unlogged, before it takes clients.
[That holds for any number of tables](mysql-counters-stop-after-half-a-second.md). A successor that restarts in between forgets them.

The first fix logged `ALTER TABLE ... AUTO_INCREMENT = n`. A tester, a model, showed that a reader's open transaction on any follower then stopped its applier, and all other readers of the table.
`TestAPlannedMoveGivesNoNumberTwice` shows both. The cost was not measured.

A failover can still give such a value again. To prevent that, the log would need the counter before a client hears the value. But the statement that logs a counter needs a lock which that client's own transaction withholds.

A second attempt was to have each new primary skip its counters ahead, by a reserve that the log would state in such a comment. It fails at its last step.
The `ALTER TABLE` that raises a counter ended with error 1205 beside a prepared XA transaction on the table, which a new primary inherits and can't end. No other statement sets a counter without a valid row.
