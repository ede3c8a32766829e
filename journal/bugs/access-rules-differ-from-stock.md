# The port admitted a role that a plain server refuses

## Found by

An outside check of the access rules, by a model.

## How it showed

A rule for a role with a name outside ASCII did not match, and an IPv6 line matched IPv4 clients. A standby that was behind admitted a reader whom the primary refused.

## Cause

The guard's session did not fix its encoding, and addresses were matched across families. A standby judged by whatever it had replayed.

## Fix

Names and addresses are matched as the server does. A standby admits a client only once it has replayed each change of access that the primary is known to have committed.

## Cost

A standby that has lost touch with its primary takes no new sessions, apart from a local superuser's.

## Test

`TestGeneratedRulesAdmitJustWhomTheServerDoes` and `TestALaggingStandbyAdmitsNobodyWhomThePrimaryNowRefuses`.
