# A planned move could leave a commit's outcome unknown

## Found by

[An outside check](../outside-checks-0.4-third.md), by a model, whose first fix bounded a pipeline's time and left this.

## How it showed

A pipeline that outlasted its grace was terminated. If its backend was waiting for a write quorum just then, the transaction committed and its client never heard.
Reading showed a second way: a second after the grace the move went on, even if the port still held the answer to a commit.

## Cause

The port passed on all that a client sent, and a server can't be made to drop what it has been given.

## Options

| Option | Why not |
| --- | --- |
| Cancel each statement until the pipeline is empty | This was my first plan. But a cancelled `BEGIN` lets the next statement commit by itself, so half of a payment could be kept. The one cancel that the port already sent had the same hazard. |
| Shut the server's socket | The first write that fails is the answer to a commit. |
| Terminate, and make up the missing answer | The port does not know a statement's row count. |
| **Give the server one request at a time, always** | Chosen. |

## Fix

The rest of a pipeline waits in the port, so it stops between transactions, and a cancel affects only its own request. The port does not terminate a backend that is flushing a commit or waiting
for its quorum. A move waits for such a commit, and for any answer that the port holds, and after 5 s is given up.

**What is left.** A statement that has ignored cancels for half a second, and reaches its commit in the instant between that test and the signal, commits. Its client gets the server's
warning that it has, and no completion.

## Cost

A server waits for the port between two requests of a pipeline. A batch with one `Sync`, as pgx and JDBC send, is one request.
These are statements a second of one connection, with pgbench's pipelines of 50, in turn on three crowded cores:

| Pipeline | Before | After |
| --- | --- | --- |
| `select 1`, with one `Sync` | 56,304; 41,626; 71,517 | 55,507; 59,435; 75,139 |
| an insert, with a `Sync` after each | 1,107; 1,077; 1,413 | 744; 973; 1,367 |
| `select 1`, with a `Sync` after each | 29,501; 24,516; 52,322 | **5,700; 6,723; 6,059** |

I had guessed that the last would halve. I also thought that the port could not let reads go ahead, since any statement may call a function that writes. [It now does](../pipelined-reads.md).

## Test

`TestMoves/long_transactions` in cmd/cellmend-postgres compares the rows with the acknowledged commits of two endless pipelines. `TestNoMoveGoesOnWhileACommitIsUndecided` is in internal/quiesce.
