# Renaming or demoting the guard's role locked it out

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

After `ALTER ROLE cellmend_guard RENAME`, a standby that restarted took no clients, and a shard that needed a whole copy stayed down.

## Cause

The primary's guard only altered its role, which fails once that has another name. Once demoted, its session could change nothing.

## Fix

The lasting session acts as the cluster's first superuser, and makes or alters the role as needed. Granting that superuser to the guard's role would also work, but would show in dumps, and forbid the opposite grant.

## Cost

One more statement at each login of that session. A renamed role stays behind as a superuser. If the primary dies within the 0.1 s before its next probe, the next promotion still needs single-user mode.

## Test

`TestGuardsRoleIsNoClientsAndHarmToItIsUndoneOrReported` in internal/postgres.
