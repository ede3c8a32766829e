# A pool committed a write that its client rolled back, and other wrong answers

## Found by

A model that had not written the code, by reading it. It showed each row of the table on a real server and port.
The generator had met the last two rows before. All were in `590aa022`.

## How it showed, and why

| What a client got | Cause | Fix |
| --- | --- | --- |
| An `INSERT` that stayed, after a timeout and a rollback | JDBC can send `BEGIN` as a request of its own, with the first statement right behind. The timeout cancelled the `BEGIN` in the pool's queue, and the `INSERT` then ran outside any transaction. | The session ends, as it already did when the queue refused a `BEGIN`. |
| A write under the wrong role | The same, with a `SET ROLE`. | It ends after any such request that changes the session. |
| An older statement than the one that it had just sent | A refused Parse left the last unnamed statement in place. | That is dropped, as on a server. |
| `1e-44` stored for 7, or a float read as an integer | lib/pq and pgx describe the unnamed statement in one request, and bind it in the next. If a column's type changed in between, another backend prepared it with other types. | The pool keeps the description, as it does for a named statement. It also checks one that a Query names. |
| Another client's counts in `pg_stat_xact_user_tables` | A backend adds them up until it next reports. | Refused. |
| A default in place of its `currval` | A function caught the error of a backend that had no draw. | Refused, unless the transaction has written. |
| A later time for a prepared `'now'` | The statement was prepared again. | Pinned. |
| Its own notification as another's | The process in its key is not the backend's. | The notification gets the key's. |
| An empty `application_name`, also in an audit table | The pool gave the name again only after a request that was the last under way, and never after a Query amid a pipeline. | The next request waits for that. A read in the same request is refused. |
| 25P02 in place of another answer | A failed transaction can't prepare a statement. The pool also hid the error of one that a Query named, and so failed the transaction with no word. | An empty statement with the same parameters stands in. The Query gets the error. |

JDBC, psycopg, node-postgres, pgx and Django then ran together through a gateway, with cancels, a short `pool_wait`, changes of a column's type, kills, switchovers and a roll.
With `590aa022`, a minute gave 93 wrong outcomes: 69 rows that JDBC had rolled back, 13 of node-postgres's under the wrong role, and 11 wrong amounts with pgx. With the mends, 80 s gave none.

One more was found only by reading. A port notes which of a session's statements are not reads, and which call a procedure. It forgot both when a gateway attached the session again.
So a prepared write could go ahead of its turn during a planned move, and a procedure's later transactions on a standby were not held to the bound on staleness. The port now goes through the statements that it is brought.

## Options for the name

A backend's `RESET` gives the name that it logged in with, and no SQL can change that. Backends for each name would be exact, but workers that put their process number in it would then share none.
To rewrite a Query's text would shift the positions in its errors.

## Test

Those of `poolmessages_test.go` each failed before. `TestStatementsFromBeforeAnAttachmentAreKnownForWhatTheyAre` covers the last.
The generator now also describes statements in failed transactions, and has a part on a standby, whose port gives the pool whole pipelines.
It caught a slip in these mends: the pool took a statement for closed although an earlier error had made the server skip that Close.
