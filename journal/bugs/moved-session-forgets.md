# A moved session silently lost its draws, its seed and its extensions' memory

## Found by

[An outside check](../outside-checks-0.4-third.md), by a model. The docs then stated it as a limit.

## How it showed

After a move, `currval` failed as if nothing had been drawn, a seed that a function had set was gone, and so were dblink's connections and PL/Python's variables. The session looked the same.

## Cause

No query lists these, and no command gives them to another backend.

## Fix

Each now ends the session with `57P01`. The hard part is to end few others.

| What | Rejected | Chosen |
| --- | --- | --- |
| `currval`, `lastval` | Ending each session that has drawn, which is each that has inserted into a table with a serial key. Giving the value back by `setval` under an `ALTER SEQUENCE` that is rolled back, which needs the owner's rights and a lock. | The session moves, and ends if the server ever says that it has no such value. One whose code could catch that error does not move. |
| A seed | Ending every session of a database that has such a function. A Bloom filter of all of a session's words, which I landed first: a few thousand literal numbers filled it, and `TestMoves` failed on 32 cores. | The survey finds the functions that seed, and their callers. The gateway keeps the names that each session may have called, and ends those that have one of these. |
| A library's memory | Going by the extensions that a database has, which misses `LOAD` and ends sessions that never used them. | The port reads the backend's mappings. A library that is not on a list of those that keep nothing ends the session. |

The list is a model's judgement of each library, and only PL/pgSQL's entry is tested. A module whose file's name begins with `lib` passes for a system library.

## Cost

Up to 1,024 names for each session at a gateway, one more pass over each request's text, and one read of /proc for each survey.

## Test

`TestMoves/state` in cmd/cellmend-postgres, and `TestOnlyAnUnknownLibraryKeepsASession` in internal/postgres/sessionstate.
