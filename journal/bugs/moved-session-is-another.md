# A moved session silently differed from the one before

## Found by

An outside check, by a model, found the lost tenant. A tester, a model, found most of the rest. The comparison with a plain server found the unnamed statement.

## How it showed, its cause, and the fix

Each took one switchover, and gave no error. Now the gateway reads the state back from the new backend, and ends the session with `57P01` at any difference or doubt.

| After the move | Cause | Fix |
| --- | --- | --- |
| A tenant's setting was gone, if a function had set it by `EXECUTE` of a parameter. | No query lists custom settings, and the name was in no text. | A session that may have run such a function, or such a `DO`, is ended. |
| The same, if the function that set it had been replaced. | A survey reads only the present code. | The gateway reads a digest of the database's code at each login, and ends a session under which that has changed. |
| A setting that `SET LOCAL` had left empty was undefined. | Only lasting settings were looked for. | Those of `SET LOCAL`, `RESET` and a function's `SET` clause are defined again. |
| The session was another role, and read its rows. | The role was restored by the name that was typed, which another had taken. | It goes by the present name, and the roles' numbers are compared. |
| A temporary slot, a seed, a backup or a `LOAD` was gone. | Nothing looked for them, or for a `SET seed` after a comment. | Each ends the session. |
| `lastval()` gave a login trigger's draw. | The new backend's login runs that trigger. | The restore ends with `DISCARD SEQUENCES`. Whatever else the trigger leaves shows in the comparison. |
| A second move dropped a library's setting. | It is hidden in a backend that has not loaded the library. | The gateway remembers each name that it has seen. |
| A custom setting ignored a reload. | The server's value was restored as the session's own. | Only a value that a reset would change is restored. |
| Its last commits were gone, with `synchronous_commit` off. | A planned move was taken to keep them. | Such a session never moves. My first fix also ended those that had only turned the setting on. |
| A `Bind` found no unnamed statement, or could have found another. | The gateway went by messages that the server had skipped after an error. | It knows what became of the last such message. |
| A module's memory was gone, if its name began with `lib`. | It passed for a system library. | Those must have a version after `.so`, or be in the system's directories. |
| It had defaults that were changed in the moment of its new login. | They were checked only before that. | The backend's own view of them is compared too. |

A tester of these fixes found more that had always been missed: a `SET` with a nested comment, `'[now,)'`, a setting that only a superuser can read, and `transform_null_equals`. It also found that my query at login waited for other sessions under a deferrable default, and that my search for callers was slow. Those are fixed.

Rejected: reading all of a database's code at each login. That would end fewer sessions, but a login's cost would grow with the size of that code.

## What is left

PostgreSQL lists no custom settings, so names are still found in text. One that [an extension's compiled code makes](moved-session-loses-a-librarys-setting.md) ends the session. So does one of [a function or view that is made and dropped](moved-session-loses-a-dropped-functions-setting.md).

A survey has no bound on its time. With a thousand functions that call each other and one that asks for `currval`, a tester's client waited 4 s behind one.

## Cost

Fewer moves are invisible. Above all, a session that is older than the last change to its database's functions, views, policies or triggers now gets `57P01`. Each login at a gateway has one more query, and so have each survey and each restore. Their time was not measured.

## Test

`TestMoves` in cmd/cellmend-postgres: "doubtful sessions", "the same session", and "login trigger", which needs PostgreSQL 17. The tests of internal/postgres/sessionstate.
