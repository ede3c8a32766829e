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
