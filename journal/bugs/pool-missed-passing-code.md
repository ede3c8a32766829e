# A pooled session lost what passing code had given it

## Found by

The model that tested the pool, which left it as a limit. A later one found the rest of its kind by reading.

## How it showed

A session silently lost a custom setting or a seed. No query lists either, so the pool knows of them only from the code that a transaction may have run.
It read that code before and after, and so never saw:

- a function that was made and then replaced or dropped in between;
- a view, trigger, default or name that came and went in the same way. With a trigger or a default, the backend was not even closed;
- a function that the transaction itself made, ran, and then dropped or rolled back.

## The fix

Such a session is pinned. The hard part is to pin few others, since each pin takes one of the server's connections.

| Who is pinned | Why not, or why |
| --- | --- |
| whoever overlaps two changes of the catalog | A stream of temporary tables or of `TRUNCATE` would soon use up `max_connections`. |
| whoever overlaps two changes of one object | So would a loop that replaces a function which nobody calls, and autovacuum would pin long reports. |
| nobody, but a session in doubt ends when it next reads a setting | That would keep ending the sessions of every application with row security. |
| **whoever can reach a name at which a route to code was added, if some route was then removed** | Chosen. |

The log's rows say which commits add or remove such routes, and give the names of new objects (`wal.Catalogs`). Where they don't, as for a renaming,
an operator or a compressed page, every transaction that overlaps both commits is pinned. If a route has been added since the last reading, the pool now reads the code before
a transaction begins, so that earlier changes don't count against it. A transaction's own functions are judged by its commands' tags.

The test also showed that new rows were misread whenever their record had a page of the visibility map too. That had only made gateways more careful than they need be.

## What is left

A guard knows only the commits that it has taken since it started. Just after that, its standby may still be replaying older ones.

## Test

`TestCodeThatComesAndGoesPinsOnlyThoseWhoMayHaveRunIt`.
