# A new primary was called serving before a client could write

## Found by

[An outside check](../outside-checks-0.4-third.md), by a model: the recorder's rule MON-8, on PostgreSQL and on MySQL.

## How it showed

`/primary` gave 200, and `status` said degraded, up to 2 s before a promoted server's first write. On MySQL the shard was called serving at once, then down, then serving.

## Cause

Serving was the absence of bad news. The guard said so once the term's first entry had a write quorum, unless its engine objected, and
[the earlier fix](serving-while-no-client-writes.md) had only added objections. Four ways were left:

| Where | What was missed |
| --- | --- |
| MySQL | Its objection began when the first entry was committed. The guard itself makes that call, and was not told that the state had changed, so it went by its copy until the starting server's first probe. The objection also ended before the port had its lease, and before the binlog was being read. |
| PostgreSQL | Its objection ended with the first login. Nothing showed that a commit would end, as none does if the only follower stops just after the first entry. A term that kept its server had no objection at all. |
| simdb | It had none, though it takes no write until it has applied the log that it inherited. |
| `status` | With no word from the primary's cell, any follower that streamed was a witness that the shard served. |

The first fits the recorded MySQL run in each detail. The PostgreSQL runs' records were not kept, so which way they took is not known.

## Fix

Serving now needs good news, for that very term. An engine states `Opened`, the term in which it has seen that a client can write, and the guard reports `shut_out` while that
is not its own. So a state that is stale, or an engine that forgets to say, can only make a report too cautious.

- PostgreSQL starts a new process, commits a message in it with `synchronous_commit` on, and passes the port's release. That is a client's whole way, and no list of its steps.
- MySQL makes no write, which would be a transaction in its users' history. It goes by the port's own test for a new client, with the binlog's dump open.
- Each batch tells a follower whether its primary takes clients, and only a follower that has heard so is a witness. Otherwise the shard is unknown, or down if the primary does not answer.

## Cost

A promotion of PostgreSQL takes one more login and transaction ID, after the waiting clients have got in. No client waits for it, and routes do not go by it.

## Test

`TestAPrimaryIsShutOutUntilItsEngineHasOpenedThisVeryTerm` in internal/guard, `TestAPrimaryIsNotReportedOpenUntilAWriteHasCommitted` in internal/postgres, and `TestShardHealth` in internal/console.
The contract in internal/engine/enginetest checks for each engine that a term is not opened before it has a commit, and that the guard is told when it is.
