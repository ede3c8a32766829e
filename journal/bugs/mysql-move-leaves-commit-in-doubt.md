# A planned move could leave a MySQL commit's outcome unknown

The port hung up on a session that outlasted a move's grace, even while its commit waited for a write quorum. The transaction then committed, and its client never heard.
That was found by reading, after [the same fault in PostgreSQL's port](move-leaves-commit-in-doubt.md), and before any release had the engine.

The first fix interrupts the statement with `KILL QUERY`, which a commit that has begun ignores, and has the move wait for the answer. But it did so only for a statement
whose first word showed that it might commit. Four kinds were still hung up on:

| Request | Why it can commit |
| --- | --- |
| `SELECT pay()`, outside a transaction | The function writes. |
| a write after an error in a transaction | A deadlock has ended the transaction, and an error carries no status. |
| `UPDATE ...; COMMIT`, as one command | Only its first word was read. |
| several statements, after `LOAD DATA LOCAL` or a change of user | The port no longer follows that session, and took the first result for the whole answer. |

The rule is now the other way round. Every unanswered request may commit, unless it is known to be one read or write within an open transaction. A reader that does not take its rows
is still hung up on, since no interruption ends a statement that waits to send.

**What is left.** The port can't count the answers of a client that sends a command before the last is answered, so it may hang up after the first of them. MySQL's protocol has no such pipelines,
but a few drivers make them.

`TestAPlannedMoveLeavesNoCommitInDoubt` runs the first row on a server, and `TestWhichCommandsMayCommit` has all four. Both failed before this fix.
