# A gateway that was stopping cut a transaction that was sent in a pipeline

## Found by

An outside check of PostgreSQL's clients, by a model. Only its name for the bug was kept, so this is what reading the code found.

## How it showed

A client sent two transactions without waiting. The gateway was told to stop, and ended the session after the first one's answer, while the second ran. On a standby, a transaction that followed another in a pipeline, or a `COMMIT` in the same request, escaped `--max-staleness`.

## Cause

A session counted as idle once its server had said so. The server says that between a pipeline's transactions too.

## Fix

The front counts the answers that a client's requests are owed, from its login on. A session is between transactions only if none is owed. A standby's staleness is also judged where the answers show that another transaction has begun.

A server ignores a `Sync` that comes during a `COPY`, as libpq's does, so that one is not counted. It also skips a simple query after an error in an unfinished batch. Such a session never counts as idle again, and is ended after `--drain`.

## Cost

A client whose pipeline is never empty keeps its session until `--drain` runs out. A `ROLLBACK` with more after it in the same query is not taken for a new transaction, since a savepoint's looks the same.

## Test

`TestGateway/drain`, `TestGateway/stale_standby`, `TestPipelineKnowsHowManyAnswersAreOwedHoweverTheBytesAreSplit` and `TestATransactionThatNoRequestBeganIsFoundInTheAnswers`.

An outside check, by a model, later saw in the code that a drain could write its error into the middle of a notification. It now waits for the message's end: `TestASessionIsNotBetweenTransactionsWithinANotification`.
