# The PostgreSQL front, split for a pool

`postgres/front` had the wire protocol, a replica's port and a gateway's sessions in one package, and each read the others' fields. A pool would have been a fourth job there.

| Package | Job |
| --- | --- |
| `pgwire` | what both ends know of the protocol: the greeting, refusals, message boundaries, which requests are answered, and cellmend's own additions |
| `port` | a replica's port: admission, the commit gate, the bound on staleness, and holding for a move |
| `gateway` | a gateway's logins, sessions, surveys and moves |
| `stray` | the check of restores that would reach the wrong shard, which both ends make |

A test in internal/layout keeps the port and the gateway from importing each other. Every test moved with its name and its assertions, and nothing behaves differently.

The one real cut was the follower of a server's messages. It could have gone whole into `pgwire`, but then the protocol would have known the commit gate's needs, and a gateway would have gone on working them out.
So `pgwire.Answers` only tells whether a session is in a transaction, and the port's `framer` adds the rest.

## Where the pool will go

A package `pool`, beside `port` and above `pgwire`, owns logged-in backends. It keeps them by role, database and the packet that `pgwire.ReadStartup` returns. The port uses it in three places:

| Where | Today | With a pool |
| --- | --- | --- |
| `portSession.open`, after `Admit` and `Defaults` | dials, and relays the login | proves the password itself, and takes no backend. The access rules have judged the real client by then. |
| `portSession.letIn`, the door's last step before the server | writes to the session's backend | first borrows one, with `Pump.ReplaceServer`. The door's queue becomes the pool's. |
| `portSession.describe`, where it calls `leave` | tells the door that all is answered | gives the backend back, if `pgwire.BetweenTransactions` holds and nothing pins it |

The commit gate needs no change, since it holds answers in the session and not in the backend.

## What is in the way

1. **A pump needs both ends.** `Run`, `Step` and `AnswersInTransit` use the server's socket, and `ReplaceServer` closes the old one. It needs a way to lend a socket, and to have none.
2. **The server checks passwords, not the port.** `relogin` can log a backend in with a key from a client's proof, but the port has no SCRAM server. A standby can warm backends only once it has such a key, so a gateway must bring it a ticket ahead of time.
3. **A session has one process.** `port.Session.Backend` feeds cancels, the end of overdue transactions, the check of libraries and the log of logins. The port must give out its own cancel keys, and look up the present backend under the pump's lock.
4. **State is read by a survey,** at the gateway and at the cost of ten writes. A pool must know before a request what may pin the backend. `sessionstate.Tracker` follows statements' texts, but runs only in the gateway.
5. **Prepared statements** need new names, or a replay, on each backend. `pgwire.Pipeline` would have to hide the answers to the port's own messages, as the gateway's survey does by hand.
6. **Each login runs a catalog query** for the marks of a later move (`beginMarking`). A pooled session should skip it.
7. **`Port.Drop` ends every session** when a role changes. Idle backends must outlive a promotion, and lose any state of the old role.
8. **A gateway has one link for each session,** so a failover still costs a TLS handshake for each. `upstream.Connect` is where kept links would go.
9. **The engine's field is still called `front`,** in a dozen files of package postgres.
