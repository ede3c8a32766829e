# A stalled commit left an old password in force

## Found by

A model that had not written the code. No release had it.

## How it showed

After `ALTER ROLE ... PASSWORD` had been confirmed, a pooled role still logged in with its old password, until the next change of any role.
A revoked membership could go on satisfying an access rule in the same way, with no pool.

Logins share their answers from the catalog until a commit changes it. The port took a commit to be shown one second after it had its write quorum.
But the server shows it only when its backend goes on, and a stalled process or a slow disk can put that off for any time. A login in between stored the old answer for good.

## The fix

The guard notes the transactions of such commits. No answer is shared until one query has found that they all have given up their locks, which a backend does last.

## Test

`TestAChangedPasswordReachesLoginsThoughItsBackendStallsAfterTheCommit` stops that backend, and failed before.
