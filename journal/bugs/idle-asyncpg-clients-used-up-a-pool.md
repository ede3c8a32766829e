# Idle asyncpg clients each kept a backend

An outside check, by a model, found it. asyncpg's `prepare()` ends with a Flush and no Sync, and a backend went back only at a ReadyForQuery. Five idle connections starved a pool of four.

After a tenth of a second of silence, the port now ends such a request with a Sync of its own, if nothing has run in it. Pinning those sessions would have freed the pool, but not the server.
The cost is that the locks of the Parse go early, and the next statement's transaction begins later. At a gateway such a session keeps its link, which does not count towards the 256.

The same check saw a prepared `FETCH` fail with 0A000 when its cursor had other columns. A server allows that, so the pool no longer compares a `FETCH`'s columns.

`TestAClientThatRestsAfterAFlushNeedsNoBackend` and `TestAPooledSessionGetsAPlainServersAnswerOrARefusal` show them.
