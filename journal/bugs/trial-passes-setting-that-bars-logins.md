# The trial passed a setting with which no client could log in

## Found by

An outside check of the operator's tools, by a model.

## How it showed

`session_preload_libraries` or `local_preload_libraries` named a library that was not installed. `apply` gave that to every replica, no client could log in, and the shard showed as healthy.

## Cause

The guard's sessions override those settings, so that nothing can lock it out. So they did not see what a client would.

## Fix

After a change or a start, the guard logs in once more with the declared value of each setting that it overrides. A refusal is an objection, which fails the trial.

## Cost

Three more logins after each change or start, in a group that declares such a setting. The same mistake made with `ALTER DATABASE` or `ALTER ROLE` is still not noticed.

## Test

`TestDeclaredSettings` in cmd/cellmend-postgres.
