# A restore does not keep a password that replaced a missing or expired one

## Found by

A tester, a model.

## How it showed

The role's present password is refused after the restore, and the command does not name it.

## Cause

The comparison of logins skips a role that has no valid password in the restored data.

## Fix

Not attempted.

## Test

`cases/open/restore-locks-out-a-renewed-role` is expected to fail.

## Cost

None yet.
