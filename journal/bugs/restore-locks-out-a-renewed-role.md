# A restore did not keep a password that replaced a missing or expired one

## Found by

A tester, a model.

## How it showed

The role's present password was refused after the restore, and the command did not name it.

## Cause

The comparison of logins skipped a role that had no valid password in the restored data.

## Fix

It skips one only if it has none now either.

## Test

`TestAPasswordThatReplacedAMissingOrExpiredOneIsKept`, and the case of this name.

## Cost

None.
