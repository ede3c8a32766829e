# Planned moves that applications don't notice

In 0.3 a switchover dropped the old primary's clients at the fence. Under eight busy sessions, five switchovers failed 40 transactions with a bare EOF, and six of those had committed.
[The manual](../docs/postgres-moves.md) has what happens now. The options below were weighed by argument, and only the chosen ones were built.

## Letting transactions end

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When? | inside the fence; before it | Before, as a request of its own. The fence stays as the protocol has it, and a move that is given up has changed nothing. The hold lapses after 3 s unless the agent repeats it. |
| Who waits for a long transaction? | everybody, from the start; nobody | Nobody. Those that are already long get their grace before any other is held. A migration then delays the move, and not the payments. |
| How does an overdue one end? | close its socket; terminate its backend; cancel, and pass on the answer | Cancel. The first two can land in a commit, whose outcome is then unknown. Termination follows only if a cancel is ignored. |
| A client that pipelines is never idle. | wait for a gap; pass one request at a time | One at a time, during the hold only, since any request may end the transaction. At first each that the server already had got a grace of its own, and 250 of them held all other clients for 25 s. They now share one. |

A gateway holds its own sessions, when the port asks. If the port held them, it would have requests that the gateway had already sent, and would have to hand them back.
As it is, a request is either at the gateway or may have run, so none is ever repeated.

## Knowing a session's state

| Option | Verdict |
| --- | --- |
| Follow `SET`, `LISTEN` and the rest in the client's SQL | A function can do any of them unseen, and a rollback undoes some. |
| Ask the backend after every transaction | Exact, but it would cost more than a short transaction does. |
| **Ask it during a planned move, and once it has been idle** | A session in use costs only the scan for names below. A failover ends those that were used in the last second. |

`pg_settings` leaves out custom settings, which is where applications keep the tenant for row security. So the gateway scans requests for possible names, and asks the server for
their values. The scan takes 100 ns for pgbench's `UPDATE`. A name that can't be known keeps the session from moving.

A client may remember the columns of a prepared statement. After an `ALTER TABLE` the old backend would refuse that statement, where a new one would prepare it afresh and return other types.
So the gateway compares the columns on both. We missed [the defaults of a role](bugs/moved-session-gets-new-defaults.md) at first.

## Logging in with no password

| Option | Verdict |
| --- | --- |
| The port trusts a gateway's word | Its key would log anyone in. |
| The gateway keeps the client's SCRAM key | That key logs in from anywhere, at every shard with the same verifier. |
| **The gateway keeps the login's proof, sealed by the port** | Only a port of that shard can open it, and it gives the key only together with the present verifier. The server then runs its ordinary login. |

A ticket has no expiry, since a gateway that is broken into could keep the session itself open as long.

## Figures

`cases/slow/postgres-switchover` on PostgreSQL 15, on four cores of a machine that other jobs kept busy. The builds ran in turn, twice.

| Build | Failed transactions, in nine moves | Median pause, ms |
| --- | --- | --- |
| 0.3 | 72; 72 | 300; 353 |
| now | 0; 0 | 355; 294 |

**The goal of 100 ms is missed.** In the last move of each run, holding and reading the sessions took about 40 ms, the fence 65 and 127, and the promotion about 125. The sessions' new logins come after that.

## The rules in full

This is the detail behind [the manual](../docs/postgres-moves.md), as of version 0.4.

### A planned move

1. The command names the ten oldest transactions that have been open for over 0.1 s. So does the primary's log.
2. The next primary catches up.
3. The long transactions get 5 s to end, while all others go on.
4. New transactions and logins are held, and those that are open get 5 s. Applications pause from here.
5. The old primary is fenced, and the next is promoted. The gateways take their sessions there, and pass on what they held.

```console
$ cellmend switchover s0001 --grace 30s
s0001 has a long transaction, which is ended if it outlasts its grace: process 4121 (user "app", database "shop", application "migrate", from 10.0.0.7:51234), open for 12.4s
```

`--grace` takes the place of the 5 s, up to 2 minutes. `switchover`, `drain`, `roll`, `rebalance` and `remove` all have it.
A shard whose new transactions have been held for 2 s is reported as down until they go on.

A transaction that outlasts its grace is rolled back, and its session gets `57P01`. A running statement is cancelled first, so its client hears
either that it committed or `57014`. One that ignores that for 0.5 s is terminated. `cellmend history` names each that was ended.
One that is committing by then is waited for. If its commit takes 5 s more, the move is given up, and the error names it.

The port gives a primary's server one request of a pipeline at a time, which is a simple query or all up to a `Sync`. So a pipeline stops between two transactions, and `57P01` means
that none of its unanswered requests has run. Those that a gateway had already passed on share one grace, and their session moves if they end within it.
That costs a wait for the port at each `Sync`, so [short reads go ahead](pipelined-reads.md).

A login that is under way, or a gateway that does not answer, gets 2 s.
If the move is given up before the fence, the held transactions go on at once. If its agent dies, they go on after 3 s.
`cellmend failover` waits for no transaction. Nor does a move whose agent or old primary still runs 0.3, and sessions move only if the gateway and both primaries run 0.4.

### Which sessions move

The gateway asks the session's own backend for its state: in a planned move, and once the session has been idle for 0.4 to 0.8 s. The session moves only if it has sent nothing since.
A reading costs the server as much as ten writes. So a gateway reads up to 200 idle sessions at once, and then ten a second, of those that have been idle longest. Such a session shows the gateway's query as its last in `pg_stat_activity`.

| It keeps | It gets `57P01`, with the reason, if it has |
| --- | --- |
| its settings, with custom ones such as `app.tenant` | an advisory lock, a `LISTEN`, a temporary object or a cursor |
| `SET ROLE` and `SET SESSION AUTHORIZATION` | a seed for `random()`, also from a function, or a replication origin |
| its prepared statements, from the protocol or from `PREPARE` | one that can't be prepared again, would return other columns, or came in one request with other commands |
| its key for cancelling | over 2 MiB of settings and statements |
| | a statement with a literal that it prepared before changing its time zone or date style |
| | a custom setting whose name is computed |
| | a library that may keep something of its own, such as dblink or PL/Python |
| | a role or database whose default settings have changed since its login |
| | in a failover: any use of `synchronous_commit`, since its last commits may be lost |

PostgreSQL can't list custom settings, so the gateway takes their names from the session's requests and from the source of the database's functions, views, rules, policies, defaults, constraints and triggers.
A function that may compute such a name for longer than a transaction keeps every session of its database from moving.

The new backend has another process id, and no `currval` or `lastval` until it draws from that sequence. A session that asks for one before that gets `57P01`, and its transaction is rolled back.
One that could catch that error does not move. That is so if it has sent code with such a handler, or its database has a function that asks for a draw under one.

The port sees which libraries a backend has loaded or inherited. PL/pgSQL, most of PostgreSQL's own extensions, PostGIS, pgvector, pgaudit and
[a few others](../internal/postgres/sessionstate/libraries.go) are taken to keep nothing. Any other in `shared_preload_libraries` keeps every session from moving.

### Logging in again

The new primary judges a session that moves as it does a new one: by the present access rules, the role's right to log in, and its present password.

At a login, the port gives the gateway a ticket. That is the client's SCRAM proof, sealed with the shard's secret, for that gateway, role and database only.
A port that has the role's stored verifier can log in with it, until the password is set again. The gateway never has a password or a key derived from one,
and its own certificate with no ticket logs nobody in. If a gateway's machine is broken into, revoke its certificate and give its successor another name, which makes its tickets useless.

`cellmend_gateway_moves_total` counts the sessions that moved and those that ended, and the gateway's log has each reason.
