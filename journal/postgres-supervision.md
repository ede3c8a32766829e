# The parts that keep a server running

The engine had 301 methods under one lock, and a server's home had 90. This is how the supervision of a server was divided, and why.

| Part | Owns | Sees the engine as |
| --- | --- | --- |
| `internal/child` | a server's clock, the weighing of its backends, the line of new connections, the disk's pulse | four questions about processes. It knows no engine, so another can share it. |
| `postgres/supervisor` | what the probes and trial logins carry from one to the next | a snapshot, and a place to publish copies |
| `postgres/integrity` | the losses and the extents, under its own lock | a snapshot, and a wait for a condition on one |
| `postgres/rebuild` | the last failure, and the templates that have spoiled a copy | the same, and two changes to the ledger |

A `server.Home` is a `Dir`, which only reads and writes files, a `Launcher`, which runs programs, and a `Connector`, which opens sockets.

## What stayed in the engine

**The watcher's findings are copied into the engine.** Many waits join a fact about the server with one about the log, such as replay having reached the log's end. Behind a lock of
the watcher's own, each would need two locks and two wake-ups.

**A whole copy is put together in the engine.** It holds the ledger, the log, and the files of the slots and the archive, which the rebuilder would otherwise have to know. The rebuilder writes and checks only its base backup.

**A promotion, the running of the server and the upkeep** have types of their own, but are in the engine's package and use its fields under its lock. They order the other parts' steps. Of these only a promotion has state of its own.
The engine itself is left with about 60 methods.
