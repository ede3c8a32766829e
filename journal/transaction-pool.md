# A pool of backends at the port

## The problem

Each client had a backend of its own, and logged in again at a failover. One shard with 2,000 clients had not recovered after 27 s. PgBouncer
cures that, but leaves the application to avoid all state, and leaks it between clients if the application does not.
[The split of the front](front-split.md) says why the pool is at the port. This entry is about how it stays exact, and what that costs.

## Where it sits

A pooled session takes the place of the backend's socket, beneath the commit gate, the bound on staleness and the hold of a planned move.
None of those knows of it. The port checks SCRAM itself, since `relogin` could already turn a proof into a key, and a library's server would not
give up the proof that a ticket needs. Whoever the catalog would refuse takes the old way, so the server words the refusal.

## Knowing what a transaction left behind

| Option | Cost for each transaction | Why not, or why |
| --- | --- | --- |
| `DISCARD ALL` between clients | not measured | It leaks nothing but the names of custom settings. A client silently loses its own lock or setting. |
| a survey after each transaction | reads all of `pg_settings`; not measured by itself | That is several times a short read. It also can't list custom settings or a seed. |
| a survey only when the backend changes hands | as often, with many clients | The state is lost with the primary, and nobody knows that there was any. |
| words of the request alone | next to none | They miss functions, triggers, views and defaults. |
| **words, followed through the catalog, and a survey if any may leave something** | next to none for plain SQL | Chosen. The log says when the catalog has changed. |

The server's own functions are judged from a list of what is safe: any other volatile one pins, also in a release that has not been written yet.
A command whose tag is not known has the session surveyed, and the backend closed.

A backend never forgets that a custom setting exists, so `current_setting('app.tenant', true)` would be empty, and not null, for the next client.
A backend therefore serves only sessions that have all of its custom names. The price is one new process for each session that first uses such a name.

## The reset

It goes in the same write as the client's request, as a transaction with no Sync after it. If it fails, the server skips the request, which then
tries another backend. A reset as a Query would have let the request run on a backend that was not clean.

The first version cleared everything at each change of hands, and woke a goroutine to hand the backend on. pgbench had 64 clients over 16
backends, with a whole shard and pgbench on four shared cores. PgBouncer 1.18 stood before the same port. The figures are transactions a second.

| Version | Reads | Reads, extended protocol | Simple updates |
| --- | --- | --- | --- |
| PgBouncer; the first version | 14,567; 10,230 | 16,669; 12,279 | 2,627; 2,450 |
| PgBouncer; the present one | 11,978; 23,552 | 15,135; 16,004 | 2,177; 2,128 |
| the same again | 11,883; 18,319 | 14,777; 18,248 | 2,481; 2,648 |
| three more, on a machine that was badly overloaded | 1,191; 2,061 | 1,364; 1,663 | 338; 665 |
| | 5,685; 6,141 | 4,162; 5,045 | 809; 512 |
| | 5,058; 6,956 | 6,698; 6,036 | 493; 666 |

By perf, the first version raised the server's time for a read from 74 to 143 µs, and the guard's from 71 to 115 µs. Two changes went in together,
one for each of those, and were not timed apart:

- Everything is cleared only after a session that changed something, or ran any function of the database's own. After plain writes only the
  sequences are discarded, and after plain reads nothing is.
- The thread that takes a backend back gives it to the next waiter, and sends that one's request.

PgBouncer was not set against plain PostgreSQL here, and 1.18 has no prepared statements.

## A stream of temporary tables

Each commit with invalidations made the pool read the code again. With one other client making 50 temporary tables a second, pooled reads fell
to 117 and 280 a second. A commit that has changed only some relations now costs one short query, which asks whether any of them is lasting.
That gave 4,085 and 5,935, on the overloaded machine of the table's last rows.

That left `TRUNCATE`, which changes a lasting relation. The short query now asks whether any row that the graph goes by is newer than the last full reading.
Eight clients read over four backends for two seconds, on shared cores, while another truncated a table 9 to 35 times a second:

| Version | Reads a second with no `TRUNCATE`, and with it, in three runs |
| --- | --- |
| Before | 744, 332; 1,324, 166; 6,321, 670 |
| Now | 1,475, 898; 8,774, 8,361; 8,600, 4,010 |

The machine's load fell during these runs, so only the two figures of a pair can be compared. Other lasting DDL still has the code read in full.

## Code that the log does not have yet

A commit that does not wait in the server is shown before the log has it, and [that leaked a role](bugs/pool-missed-routes-to-a-sessions-state.md).
A thorough reset after each transaction would have doubled the server's time for a read, and would still have lost the session's own state. To wait for
all WAL would have kept each backend for a sync. So a transaction's end uses the commit gate's scan of the WAL buffers, and waits only for a commit
that is long enough to have invalidations. In the one pair of runs on a calm machine, inserts with commits in the guard were 3,030 a second before and 3,328 after.

## Prepared statements

They keep their names, so no message is rewritten, and errors name what the client named. A reset closes those that the next session does not have
in the same form. Drivers that number their statements, as JDBC does, so prepare more often than those that name them by their text.
A statement that is prepared again is described too, since a client would misread other columns than it was told of.

## How it was tested

`TestAPoolAnswersAsAPlainServerDoes` has 16 clients over three backends, and a seventeenth that only sends cancels. Each session is compared with
one of its own on a plain server: straight at the port, through a gateway, and through switchovers and kills. A model found these with it, before any landed:

- A `DEALLOCATE` was followed only by the survey, so a pinned session got the statement back.
- After `RESET ALL`, a pinned session had no `application_name`. The port now gives it again at the end of that request.
- A statement that lists the others was loaded, and those others then were not.

On PostgreSQL 18 it found one more, after the pool had landed. A Query amid a pipeline left the plain server in a state in which it said that it was
idle, and then failed a `ROLLBACK` with an internal error. The likely cause is a transaction that stays open, which the next client would have
inherited. Such a session is now pinned.

Five leaks were planted, one at a time, and each was caught:

| Planted | Sequences until it showed |
| --- | --- |
| no `RESET ALL` | 106 |
| no reset of the role | 180 |
| another session's statements stay | 76 |
| any backend fits, whatever its custom settings | 96 |
| the database's code is not followed | 107 |

`cases/slow/pooled-drivers` runs JDBC, psycopg, node-postgres and Django's migrations across a failover. It found that standbys refused to keep
backends warm for a primary's sessions.

After [the next mends](bugs/pool-ran-what-followed-a-refusal.md), about 198,500 sequences on fresh seeds gave no wrong answer, on PostgreSQL 15 and 18. Two cores run only about 55 a second, since processes keep starting, so a million were not reached.
Of those 43 runs, eight ended early at a needless failover, which [the known issues](../docs/known-issues.md) list, and one because its directory had been removed.
With [the mends for dates and draws](bugs/pool-reread-a-statements-dates.md), 52,556 more gave no wrong value. Two of those eight runs failed. One met a needless 25P02, which is mended.
In the other a pinned session was closed with no message, after two seconds in which its gateway logged no session. That fits a needless failover, but was not traced.

## What is left

- An unpooled client gets no warm backend. That needs a spare process for each startup packet, and a gateway that asks for it.
- On a badly overloaded machine, the generator once found a connection closed with no kill, in about 55 rounds of a switchover and a kill. No answer was wrong.
  That primary then seemed to stall, and may have been replaced. Its log was not kept. It may have been such a needless failover.
