# A failover empties unlogged tables (open)

## Found by

An outside check of earlier reports, by a model.

## How it showed

After its primary was killed, an unlogged table had none of its rows.

## Cause

PostgreSQL writes no WAL for such rows, and syncs their pages only as it shuts down.

## Fix

None is possible. An acknowledged row may be only in the primary's memory, so no other machine has it, and the same machine can't trust the files after a crash. A plain server empties the table then too.
Refusing the failover would therefore save nothing, and logging the rows is what `ALTER TABLE … SET LOGGED` does. A [planned move](switchover-empties-unlogged-tables.md) is refused.

## Test

cases/open/failover-empties-unlogged-table, which is expected to fail.
