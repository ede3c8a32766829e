# A pool read a prepared date in another time zone, and other wrong answers

## Found by

Models that had not written the code, by reading it. Each row was then shown on a real server and port.

## How it showed, and why

| What a client got | Cause | Fix |
| --- | --- | --- |
| A prepared `timestamptz '1970-01-01'` that moved by five hours, or a `'1/2/2003'` whose day and month changed places | A server reads a literal at the Parse. The pool prepared the statement again on another backend, under the session's present `TimeZone` and `DateStyle`. | The statement remembers the settings that it has outlived, and is prepared under those. |
| An `INSERT` that was committed by itself, behind a failed `BEGIN; EXECUTE p` | The pool fails a Query as a whole if it refuses it, or can't prepare a statement that it names. So the `BEGIN` never ran. A server would have failed the transaction, and the `INSERT` with it. | The session ends with that error. |
| A write under the wrong role | A request was cancelled in the queue, and set its role by a name that the pool can't read, as a function with `EXECUTE` does. Only a change that it could read ended the session. | Any such request that would pin ends it too. |
| 0 stored in place of its last draw | A function caught the error of `currval` or `lastval`, in a write that followed the draw's transaction. | A draw that such a function asks for pins its session. |

The generator then met one more: in a failed transaction, a Describe of a statement that is an SQL `PREPARE` got 25P02. The pool took it for `PREPARE TRANSACTION`, which a server can still parse there.

## Options for the dates

Any literal with three digits may be a date, since the pool does not know its type. To pin those would pin most sessions that set a zone.
To fail the statement, as after a change of `client_encoding`, would give errors to applications that set a zone for each user, even where the literal is a plain `date`.
So the port switches the settings around its Parse. It does not know their present values within a pipeline, so a portal of two rows holds them: the first row switches, and the second switches back.

A port of `590aa022` takes the zone in a session's state for part of the statement's shape. It then fails that statement as one whose columns have changed, which drivers prepare again.

## Options for the draws

The pool can't tell whether a transaction has really drawn, so a refusal would also hit a trigger that asks for its own row's draw.
To pin all writers of a database with such a function would end most pooling there. So it goes by the sequence's name, where the function has that as a literal.
An error that is caught further up, by a caller or a `DO` block, is still [a known issue](../../docs/known-issues.md).

## Test

`TestAPooledSessionGetsAPlainServersAnswerOrARefusal`, `TestNothingRunsBehindAPooledRequestThatWasCancelledAsItWaited` and
`TestAFunctionThatCatchesTheErrorOfCurrvalFindsAPooledSessionsDraw` each failed before. `TestWarmBackendsOutlastAPromotionAndAChangedPasswordEndsIdleSessions` takes a date through a failover.
