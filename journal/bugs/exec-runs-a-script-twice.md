# `exec` ran a script twice, changed its text, hung, or broke an index

## Found by

A tester, a model.

## How it showed, its cause, and the fix

| What happened | Cause | Fix |
| --- | --- | --- |
| A script with a `ROLLBACK` and then a `COMMIT` ran again after a failover, and credited twice. | Its rollback took back the entry that said that it had begun. | If its text may end a transaction with no commit, the entry is committed first. That is dropped again if the script fails in its first transaction. |
| `--again`, given for one shard, repeated the script on another that lost its primary in the same run. | It held for every session of the command. | It covers only the version of the entry that the command first found on each shard. |
| After a script's own `ROLLBACK`, the rest ran as the superuser in spite of `--role`. | The role was set in the transaction. | It is set before that. |
| `--again` repeated a script that was cut short while the command waited for its turn. | My first fix went by the entry that it found once it had the lock. | A command that has had to wait covers no entry. |
| CR LF in a string constant was stored as LF. | The command changed the lines' ends. | It sends them as they are. The digest still ignores them, so old entries hold. |
| The command waited for ever on a frozen machine. | Nothing watched the shard while a script ran. | It asks for the record each second, and gives up a deposed primary's session. |
| A second command left `CREATE INDEX CONCURRENTLY` invalid, by a deadlock. | It held a snapshot while it waited for the ledger's lock. | It tries the lock again and again. |

Two more of the kind were found by reading. A script that gave up its advisory locks let a second command run it too, and one that turned `synchronous_commit` off was reported as done before that was safe. An error now also says where part of a script may have taken effect.

Rejected: making the session read-only outside the wrapping transaction. A script can undo that, and one with its own `COMMIT` would fail.

## Cost

A script in which any statement, even of a procedure's body, begins with `ROLLBACK` needs `--again` after a failover. A file with CR LF now leaves those in the functions that it makes, as psql does.

## Test

`TestShardsThatAreAlike` in cmd/cellmend-postgres: "exec of text", "exec beside an index" and "interrupted exec". The two that were found by reading have none.
