# Five rules for the pool

## The problem

Every outside check of the pool found new wrong answers, and each was mended by one more route in its analysis. The last, by a model, left 19 failing cases.
The pool shared unless it found a reason not to. But a backend's state is an open set, so each gap in the list of reasons was a silent wrong answer.

## Options

| Option | Verdict |
| --- | --- |
| Mend each route | It had not converged in three rounds. |
| A real parser of SQL and PL/pgSQL | It would still miss what a function computes, and it is a large dependency. |
| A survey after every transaction | The check measured 1,119 to 1,261 µs of the server's time against 44 to 51 for a read, and it still misses custom names and seeds. |
| Equal roles and paths, and nothing else | The check tried it: a `SET LOCAL search_path` still rounded 1.25 to 1. |
| Rules that err toward a closed backend or a closed connection | Chosen. [The manual](../docs/postgres-pool.md#five-rules) states them. |

## Choices within the rules

- **The reset is `DISCARD ALL` itself.** That command takes a snapshot and can't be in a transaction block, so a default of `serializable` is first set aside. We began by spelling out its ten parts, which cost more.
- **The reset drops all prepared statements.** Keeping those that two sessions share would save a round trip to the server, but after `DISCARD PLANS` they would read their dates in the new session's zone.
- **A function spoils its backend if its text has a name that types in several schemas have.** The check's trial spoiled it for any function, once any two tables shared a name.
  An `audit.orders` beside `public.orders` would then have cost a new backend for each write with a trigger. Nothing reads declarations any longer.
- **DDL also retires a session's own backend, if that has ever changed hands.** Otherwise the session's first call of a function would find the type that an earlier session had compiled.
- **`%TYPE` spoils a backend.** We first left that to the retiring after DDL. The new generator's seed 143 then pinned a session to a backend in which another had compiled such a function, and altered the column.
  The session got 1 for 1.1111. Ending pinned sessions at each DDL would have cost listeners their connections, so the cost is a new backend after each such transaction.
- **`IMMUTABLE` functions are still traced, for indexes, partition keys and domains only.** The check advised calling that the user's error. It takes two lines, and no reset clears those caches.
- **Only a library's fraction pins.** `SET random_page_cost = 1.1` is common, and the server's own fractions change no answer.
- **The role's OID travels in a record that earlier ports skip,** so a session can fall back to one during a roll. It goes by the name there, as it did.
- **The pools keep a quarter of the budget against other clients.** With no floor, a crowd that is not pooled, or has not even logged in, would take every backend.
- **Every loan begins with a Close of the unnamed portal.** A backend that ends before it has answered that has run nothing, so the request goes to another.

## What went

The soft refusal and its guess at what later requests rely on, the partial reader of declarations, the tracking of copied types and of changed rights,
five traits, and five flags that let a reset skip something. A loan has one phase, which one function changes, and a pin has its reason.

## What it costs

pgbench had 16 clients read by key through a pool of four, straight at the port, on PostgreSQL 15. The figures are the processor time of four cores for each read, in µs, with pgbench, the guard and the standbys.
Semicolons separate runs of 4 s, on a machine with a load of over 100.

| Workload | Before the rules | With the reset spelled out | With `DISCARD ALL` |
| --- | --- | --- | --- |
| simple queries | 150; 162 | 257; 341 | 183; 213 |
| prepared statements | 150; 155 | 343; 347 | 260; 294 |
| a lone client, whose backend never changes hands | 441; 597 | 426; 421 | 450; 456 |
| `SET ROLE`, the read and `RESET ROLE`, as three requests | 5,495; 6,019 | 39,686; 33,002 | 40,664; 35,977 |

So a change of hands costs 30 to 50 µs more, and 110 to 140 with a prepared statement, which is parsed again. The rate of such reads fell from about 19,000 a second to 15,000 and 11,000.
A session that keeps changing its role pays far more than the 1,800 µs of a bare login. Each change needs a new backend, which is then surveyed with cold caches. `SET LOCAL ROLE` avoids that.

## The generator

Sixteen clients used to race for its seeds, and their number followed the clock. Now each session has one seed, and the flags decide which run. While a fault lasts, the same seeds go round again.
That test keeps its real races, so a replay sends the same messages but may meet other backends. A second test has no race: one seed decides each step of four clients at one backend.
It adds cancels, refusals, DDL, renamed roles and two tenants. Two of its first failures were the plain server's: that signals a cancel twice, and keeps a `%ROWTYPE` field's old scale in a plan.
