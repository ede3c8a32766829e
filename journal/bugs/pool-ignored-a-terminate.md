# A pooled connection stayed open after its Terminate

An outside check, by a model, found it with pgx, which waits for that close.

The pool gave the Terminate to the backend, and then dropped the backend and kept the session. The gateway took the closed link for a lost replica, and kept the session too.
The Terminate now waits for the last answer, and the port hangs up once its gate has let that go. The backend stays in the pool.

`TestAPooledSessionEndsAtItsTerminateWithEveryAnswer` shows it at the port, and `cases/fixed/pool-ignores-a-terminate` at the gateway.
