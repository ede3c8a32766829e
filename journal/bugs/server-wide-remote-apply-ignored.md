# A server-wide remote_apply acted as on

## Found by

The author of [the fix for roles and databases](remote-apply-is-not-applied.md), a model.

## How it showed

With `synchronous_commit = remote_apply` in `--set` or a configuration file, a new session had `on`, so a read on a standby could miss its commit.

## Cause

The setting is fixed on the server's command line, and the port looked only at the defaults of roles and databases.

## Fix

The port also looks at the configuration files, and the fleet file may declare that value. The server itself stays at `on`, so its background workers do not wait for replay.
An outside check then found that a switchover dropped the value unasked if it came from `ALTER SYSTEM`. It now counts as any other such setting, and `TestRemoteApplyFromAlterSystemCountsAsAnOverride` shows that.

## Cost

The first login after each reload takes one more query. Asking at every login was tried first, and took about 1.6 ms of the guard's one session. A fleet that had set this now gets what it asked for, and its commits take some tenths of a second.

## Test

`TestADefaultOfRemoteApplyIsKept`.
