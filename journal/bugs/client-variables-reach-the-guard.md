# libpq's variables reached the guard's own sessions

## Found by

An outside check of PostgreSQL, by a model, after a public report against Patroni.

## How it showed

With `PGTARGETSESSIONATTRS=read-write` in a host's environment, its standbys never took a session.

## Cause

The driver reads the environment for whatever a connection string leaves out, and a replica inherits its host's.

## Fix

A replica removes every variable whose name begins with `PG` as it starts.

## Cost

None. The server's programs never had them.

## Test

`TestClientsVariablesInAHostsEnvironmentDoNotReachItsGuards` in cmd/cellmend-postgres.
