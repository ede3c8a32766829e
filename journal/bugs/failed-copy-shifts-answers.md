# After a failed COPY behind a pooler, a gateway gave a client the wrong answer, or crashed

## Found by

A tester, a model.

## How it showed

Behind PgBouncer in transaction mode, one client's `COPY` had a bad row. Later a slow `INSERT` that the server refused was reported as done, and a slow `SELECT` ended the whole gateway with a panic. There was no fault.

## Cause

The port and the gateway counted the answers that a server owed from the client's messages alone. A server ignores a `Sync` during a `COPY`, so any `COPY` data took back the last `Sync`. The pooler sent the rest of the data after the `COPY` had ended, and the count was one too low from then on. The gateway then surveyed a busy session, and the two answers changed places.

## Fix

The client's messages wait in a queue, and each is judged only when the server's own answers show that it has reached it (front/pipeline.go). An answer that fits no request ends the session with `08P01`, and so does one that a survey did not ask for. A panic in a session's work is logged, and ends only that session.

A `COPY` that fails does not say how many `Sync` messages it had read, and one into a view reads none. Those run nothing, so each is allowed one `ReadyForQuery` until the server speaks of a later command. Only a client that sends a command after such a `COPY` with no `Sync` first can't be followed, and is ended.

Rejected: having the port hold each `Sync` until it knows that no `COPY` has begun, which would cost every statement a round trip.

## Cost

One more pass over the headers of each answer, and a byte for each unanswered message. Not measured.

## Test

`TestPipelineKnowsWhenAllIsAnsweredHoweverTheBytesAreSplit` and `TestAPipelineGoesOnARequestAtATime` in internal/postgres/front, and `TestAPanicEndsOnlyItsOwnSession` in internal/transport/proxy.
