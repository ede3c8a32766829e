# A second restore let a dropped role in again

## Found by

A tester, a model.

## How it showed

A restore removed a role, which was made again and later dropped. After a second restore it logged in, with its password from before the first.

## Cause

The first restore notes the logins that it takes away, so that an undo keeps them. Any later restore took those notes for present logins.

## Fix

A note counts only if the restored data has that very login. An undo to a time when the role had an older password therefore gives it `NOLOGIN`, and says so.

## Test

`TestOnlyARevocationOrAnExpiryIsCarriedOver` and the case of this name failed without the fix.

## Cost

None that was measured.
