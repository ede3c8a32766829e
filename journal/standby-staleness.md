# Sessions on a standby

## A promotion ends them

A pooler kept a session that it had opened for `SHARD_standby`. The standby was promoted, and a `DELETE` sent there emptied a table.

| Option | Why not |
| --- | --- |
| the gateway ends it when it hears of the new term | it hears after the server can write |
| start such sessions read-only | a client can turn that off, and a direct session's intent is not known |
| end only the gateway's sessions | `target_session_attrs=standby` has the same fault, and never reaches the server |
| end them all, and their backends | chosen. It also removed the code that ended sessions which older access rules had let in, and those that held replay up |

Closing the connections was not enough. A backend that already has `...; commit; delete` runs it without looking at its socket, so the guard also signals each before it promotes.

## The gateway's bound

The gateway chose a standby by its cell alone, and one was 20 s behind. Bytes of lag say nothing of age, and the time of the last replayed commit grows on an idle shard
and depends on two clocks. So a standby keeps **horizons**: at this instant on my clock, my primary had committed nothing past this index. Its age is that of the newest horizon
that replay has reached. A primary that has lost its write quorum says so, and gives none. One measure thus covers slow replay, a lock, a stopped stream and a partition.

The replica judges, and not the gateway, so a stale route can't matter. It judges a session's start and each transaction's first request. Judging each
answer would have ended a `pg_dump` for the lag that it caused itself.

The price is that a shard with no primary for 5 s takes no readers, since its standbys can't tell that from being cut off.

Every member now keeps such horizons, and a standby asks another, since [its own clock may have stood still](bugs/paused-standby-passes-its-bound.md).
It also keeps judging while a request is unanswered, since [a procedure can begin a transaction at any time](bugs/procedure-escapes-max-staleness.md).
