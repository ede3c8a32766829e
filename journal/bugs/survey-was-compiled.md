# `SET enable_seqscan = off` made `select 1` take five seconds

An outside check, by a model, found it at a gateway with default settings. In a pool, each `SET` took half a second under `enable_sort = off`.

A survey runs under the session's planner settings. A disabled plan has a vast cost, for which the server compiles the query in full, and the client waits behind that. Only one of the gateway's transactions turned JIT off.

Each now does, and so does the pool's. The session's own value of `jit` is read first, by a query that has no choice of plan. That costs the gateway one more reading of `pg_settings`.
The pool instead compares the value with its default, so a pooled session that sets `jit` to that default follows a later reload.

`cases/fixed/gateways-survey-stalls-a-session-without-seqscans` shows it.
