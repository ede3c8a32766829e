# The guard's role stayed behind as a superuser

## Found by

The manual listed it as a limit.

## How it showed

After handing back, a `trust` line gave the role to anyone. After a rename that a promotion put right, the renamed role stayed a superuser.

## Cause

Removing it was a manual step.

## Fix

`release` takes the role's login and powers in single-user mode, on a primary's data. A promotion that restores the role does the same to a renamed one. The role is not dropped, so scripts that drop it still work.
`inspect` and `adopt` also name each rule that admits other machines with no TLS.

## Cost

`release` waits for the primary's crash recovery, which its first start used to do. A standby's data can't be written, so there the role is [kept out by the access rules](released-standby-admits-guard.md).

## Test

`TestAnAdoptionThatIsGivenUpHandsBackAPrimaryWithNoGuardAndTheRulesInForce`.
