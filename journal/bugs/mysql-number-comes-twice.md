# MySQL gave an AUTO_INCREMENT value twice across a switchover

An outside check, by a model, found it. A client heard the value 2 and rolled back. After a switchover, the next client got 2. A follower's counter moves only with committed rows.

Once a planned move has let the transactions end, the primary now logs `ALTER TABLE ... AUTO_INCREMENT = n` for each table whose counter is ahead of its rows. `TestAPlannedMoveGivesNoNumberTwice` shows it.
Clients wait meanwhile, so it stops after 0.5 s with a warning. That can happen with very many tables, or when a prepared XA transaction has locked one.

A failover can still give such a value again. To prevent that, the log would need the counter before a client hears the value. But the statement that logs a counter needs a lock which that client's own transaction withholds.
