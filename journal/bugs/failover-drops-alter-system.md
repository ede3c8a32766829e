# A failover dropped what ALTER SYSTEM had set

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

`default_transaction_isolation = serializable`, or a timeout, was set on the primary, and was gone after a failover.

## Cause

`postgresql.auto.conf` is not in the WAL, and a failover can't wait for an operator.

## Fix

The primary keeps those settings in its [note](standby-with-another-collation-leads.md), and a promotion adds them to its own file before it takes clients.
A value of its own stays, as in a rewind, since machines may differ in size. But copies spread a primary's values, so the note lists those that a primary has since changed, and such a value gives way.

A failover may be the cure for a bad setting. So archiving's are left out, and all are undone if a login then fails.

A setting that needs a restart is written for the next start. That was at first rejected, since only a start shows whether a server can run with another machine's `shared_buffers` or libraries. It is safe now that such a server [falls back](postgres-standby-misses-p1.md).
It can't be in force at once: the promotion would have to restart the server, and a standby could take it earlier only by restarting on each `ALTER SYSTEM` elsewhere, which 0.2 promises against.
Writing it for the next start would leave that start to fail at the worst time. A standby could try it earlier only by restarting on each `ALTER SYSTEM` elsewhere, which 0.2 promises against. The old primary keeps its value.

The rules of a takeover have [since changed](setting-made-as-move-fences.md): the statement waits for its note, and the last primary's value wins.

## Cost

The note follows a change by about 0.1 s. A standby that has yet to replay a new note holds new clients, as for a change of roles. A promotion that takes settings over makes up to three logins and two syncs more.

## Test

`TestFailoverKeepsThePrimarysSettings`, `TestFailoverKeepsNoSettingThatShutsClientsOut` and `TestFailoverKeepsSettingsForTheNextStartThoughThatMayNotTakeThem`.
