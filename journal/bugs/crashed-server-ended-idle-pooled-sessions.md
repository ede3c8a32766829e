# One killed backend ended idle pooled sessions

An outside check, by a model, killed a backend of the primary, and had idle sessions at a gateway each send a query just afterwards. They were ended, and should have waited for the next primary.

The port took a session back while its server was going down, from what it remembered of the role. The gateway then passed the request on, and could no longer take it elsewhere.

A port now takes a session back only if its pool has a live backend, or can open one. That costs a `poll` for each return. A request that was passed on before the other backends had ended is still lost with its connection.

`cases/fixed/crashed-server-ends-idle-pooled-sessions` shows it.
