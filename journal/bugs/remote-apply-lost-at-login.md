# A session lost its default of remote_apply if the guard could not read it

## Found by

An outside check of PostgreSQL's clients, by a model.

## How it showed

A role had `remote_apply`. A session that logged in during `VACUUM FULL pg_db_role_setting`, or to a database whose name is not valid UTF-8, got `on`. Up to 20 of its 30 commits were on no standby when they returned.

## Cause

The port reads a client's defaults, so as to [override the weak ones](remote-apply-is-not-applied.md), and took a failed query for no default. That query gives up on a lock after 20 ms, and converted the names to text.

## Fix

Names are compared as bytes. A login waits out a lock for a minute, and is then refused.
After any other failure, the session gets `remote_apply` if any default was that at the last answer. Refusing it would lock out the operator who comes to put the guard's role right.

## Cost

A login also waits for a lock on `pg_parameter_acl` or `pg_auth_members`, as a plain server's might not.

## Test

`TestADefaultOfRemoteApplyOutlastsALockAndAnotherEncoding`.
