# Two-phase commit deadlocked a pool

An outside check, by a model, had all of a pool's backends wait for a prepared transaction's row. Its `COMMIT PREPARED` then waited for a backend, and was refused after 30 s.

That command and `ROLLBACK PREPARED` now go to the head of the queue, and may have one backend beyond the pool's size. Pinning the session that prepared would not have served a coordinator on another connection.

`TestAPreparedTransactionEndsThoughAllBackendsWaitForIt` shows it.
