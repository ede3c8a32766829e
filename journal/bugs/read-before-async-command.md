# A read just before an asynchronous command did not wait for a quorum

## Found by

An outside check of PostgreSQL's clients, by a model, as a lead from the code. It was reproduced in a test on real servers.

## How it showed

With the followers stopped, one session committed a row with `synchronous_commit = off`. Another, with the default, sent a read and then `SET synchronous_commit = off` in one write, and was given the row.
So was a session with the setting off that read under `SET LOCAL synchronous_commit = on`.

## Cause

[The exemption](reader-sees-lost-async-commit.md) went by the backend's setting as the answer reached the port. By then the backend may have run later commands, or ended the transaction.

## Fix

The setting counts only for the whole answer to a single command, with no request behind it. `BEGIN`, savepoints and a leading `SET` are not counted. An error, or the end of a transaction that had other commands, may have undone a `SET`, so those wait too.

Looking for the setting's name in the requests would miss prepared statements and functions. Reading the setting before each request too would cost every session three system calls, and miss a change that is undone within the request.

## Cost

An asynchronous session's batch, pipeline, error or answer of over 8 KiB waits for one commit, if any that is shown lacks a quorum. Its server works on meanwhile.

## Test

`TestReadWaitsThoughItsSessionIsAsynchronousByTheTimeOfItsAnswer`. All six of its forms failed without the fix.
