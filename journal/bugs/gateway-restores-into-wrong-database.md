# A database's name that also picked the shard misled restores and connectors

## Found by

Outside checks of clients, by a model.

## How it showed

A database that was named like a shard was restored through the gateway with `pg_restore -C`. That exited 0, with the tables in the shard's `postgres` and the new database empty.
Version 0.3 refused the second session if the same gateway or port had seen the first, but not if it went to another shard by another gateway.

A connector in the manner of Debezium, configured with the database `s0001.shop`, looked for its slot by that name. It found none, and its second start failed.

## Cause

A shard could be named only inside the database's name. That name is then never `current_database()`, and any tool that connects again by a database's own name is taken to mean a shard.

## Fix

A startup option or the TLS server name can name the shard, and the database's name is then only that. Under the old names, a gateway ends a restore's session at its `DROP DATABASE` or `CREATE DATABASE`, before the server has it.

That stops `psql`. `pg_restore` goes on after an error and connects again, and its second session is just like that of `pg_restore -d SHARD`.

| Option | Why it lost |
| --- | --- |
| refuse every bare shard name | breaks what 0.3 documents, and misses a database named `s0001.shop` |
| refuse bare names only to `pg_restore` | misses the same, and `PGAPPNAME` hides the program |
| route by the role's name | changes every connection string |
| have the first session's gateway tell the other shard's primary | chosen |

So some state remains, but it is only a name, a role and a time, at the one place that every second session must pass. The port refuses the first statement of `pg_restore`, not the login, so other programs are unaffected and a pooler's open session is covered.

A host's name picks a shard only under an alias with a wildcard. Otherwise a name such as `east.db.example`, which worked in 0.3, would have become a shard's.

## Cost

For five minutes after a refusal, that role can't use `pg_restore` under the name that the refused restore would have used. The refusal waits while the other shard has no primary.
With [the fix for procedures](procedure-escapes-max-staleness.md), it added 941 lines and removed 331, tests and cases included.

## Test

`TestGateway`, in its parts on a shard that is named apart and on a restore; `TestAShardIsNamedByOptionHostOrDatabase`; and the case `connector-loses-its-slot`.
