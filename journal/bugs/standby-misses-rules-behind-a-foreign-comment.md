# A standby admitted a role that its primary refused, after the guard's comment was replaced

## Found by

`TestTheShardsRulesOutlastARestoreOfOtherRoles`, which failed now and then.

## How it showed

The primary's `pg_hba.conf` was edited, and then another cluster's roles were restored. For up to a second the standby let in a role that the edit shut out.

## Cause

The rules travel as the comment on the guard's role. A standby that found a foreign comment, or none, went on with the rules that it had read last. It may have replayed newer rules and their loss between two looks.

## Fix

While its catalog lacks the shard's rules, a standby admits only a superuser on its own machine. Other clients wait for the primary to write the rules again, which it does at its next audit.

## Cost

Logins on standbys wait for up to a second after such a restore, and each makes one more query.

One gap remains. If the primary dies in that second, a standby that never read the newest rules is promoted with the ones before them.

## Test

`TestAStandbyAdmitsNobodyWhileTheCatalogLacksTheShardsRules`.

`TestALaggingStandbyAdmitsNobodyWhomThePrimaryNowRefuses` failed now and then for a reason of its own: it could pause replay before its first rules had entered the log.
