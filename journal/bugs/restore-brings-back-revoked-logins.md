# Revoked logins worked again after a restore

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** A declared role's old password got in at the standbys, for a moment after each restore. And a dropped role or an undeclared old password came back for good, of which the command said nothing.

**Why.** Only a primary waited for the declared roles. Nothing compared the restored roles with the present ones.

**The fix.** A restored standby holds, and then refuses, a declared role until it has replayed that role's password or the whole declaration.
Other roles go back with the data, since a wrong `DROP ROLE` may be the reason for the restore. At first the command only named those whose logins returned.
Now each member compares them again just before the fence, and one member's list of changes goes into every ledger. A primary gives each such role its present password, or `NOLOGIN`.
A port holds the role's clients until its server has that. A change is due only while the role's row has its restored `xmin`, so no later primary undoes an administrator's `ALTER ROLE`.
If that would leave no superuser with a password, the superusers go back, and the command says so.

A tester, a model, found three faults in that. The list could be a standby's whose replay was held up, so a member now compares only once it has replayed each change of access, and the agent prefers one that has.
An undo took the roles that the first restore had removed for dropped, so the list now notes those too. And a password was carried over without its expiry.
`TestARestoreTakesTheLineageOfAMemberThatHasComparedItsLogins` and `TestOnlyARevocationOrAnExpiryIsCarriedOver` cover them.

**Still open.** With every disk lost there is nothing to compare. Privileges, memberships and undeclared access rules go back, as in a plain server's restore.

The first try read the catalog's file, and found none of the roles: a recovery that ends with no new checkpoint does not write its buffers.
So a standby is started on the prepared data, fed from the new log. A pause at a recovery target would have promoted a server that could not take sessions yet.

**Cost.** A preparation starts one more server, which replays from the last checkpoint, for a minute at most. And one query for each such login until the standby has the declaration. Not measured. Memberships and privileges are not compared.

**Tests.** `TestARestoredStandbyTakesNoPasswordThatTheDeclarationHasWithdrawn`, `TestARestoreKeepsALateAlterSystemAndTheLoginsThatWereRevoked`.
