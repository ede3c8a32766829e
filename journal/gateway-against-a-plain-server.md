# Comparing a gateway with a plain server

The port and the gateway follow PostgreSQL's protocol by a model of the server, and [a wrong model](bugs/failed-copy-shifts-answers.md) gave a client another's answer. So `TestAGatewayAnswersAsAPlainServerDoes` sends the same seeded sequences of messages through both, and to a server's own socket. They have errors, `COPY`, pipelines, stray messages, statements that cancel themselves, slow statements and pauses. The second half runs through switchovers. The answers must be the same, or the start of them and then an end that has a reason.

```sh
go test ./cmd/cellmend-postgres -run PlainServerDoes -sequences 500000 -timeout 2h
```

## What it found

With the old model, it made the gateway panic within 600 sequences. With the new one, 500,000 sequences with no moves agreed, and then 92,000 through switchovers, at which I stopped the run for lack of time. The gateway or the port ends about 1.4% early, which the test allows only at a move, or for a client that leaves out the `Sync` after a `COPY`.

- A moved session's unnamed statement went by messages that the server had skipped. That is [fixed](bugs/moved-session-is-another.md).
- PostgreSQL 15 itself crashed on one sequence. It had an `Execute` with no `Bind`, in a transaction in which a `Query` had failed. The test now sends no lone `Execute`.

It sends no cancel request, since the statement that such a one hits depends on timing.

## A host's name without TLS

A client with `sslmode=disable` that connects to `s0007.db.example` and names the database `s0001` reaches s0001. No gateway can do better. The protocol has the host's name only in the TLS handshake, so that client's bytes are just those of one that names s0001 in the documented way. If its database's name is no shard's, it is refused.
