# A restore brought back a declared role's revoked login

Found by an outside check, by a model.

## How it showed

A declared role was barred, dropped or given another password by hand. After a restore its leaked password worked again, and the command named no role.
A password that `apply` had replaced came back too, if the role was a member of one that the restored data lacked.

## Cause

The comparison of logins left declared roles to the declaration, which knows of no change by hand. And that set a password in one transaction with its `GRANT`s, and stopped at the first failure.

## Fix

A declared role is compared like any other once it has been given its declared login. The change names that declaration, and takes the place of its login if the restore has it made again.
Every password is set before any membership, and the catalog notes that, so a later try does not set it again.
The first fix had no such note, and compared only roles that differed from the declaration. A tester, a model, found three ways past it.

## Test

`TestARestoreKeepsTheDeclaredLoginsThatWereRevoked`.

## Cost

The ledger's changes have a new optional field, which earlier programs ignore.
