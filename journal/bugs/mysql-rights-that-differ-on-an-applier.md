# Statements on accounts and routines acted differently on an applier

A tester, a model, found three. `TestStatementsOnRoutinesAndAccountsLeaveTheSameRightsEverywhere` shows them all.

**A failover gave a user rights that nobody had granted.** Under `automatic_sp_privileges`, each server decides whether a routine's maker lacks `EXECUTE` and `ALTER ROUTINE`, and logs no grant.
The primary goes by the session's user and active roles, and an applier by the routine's definer and its default roles. So `SET ROLE` or a `DEFINER` clause made them differ, and a later `REVOKE` stopped both followers.

That variable is now always off. A maker needs a `GRANT` like anyone else, and a dropped routine leaves its grants behind, as a dropped table does.
To refuse the doubtful cases would have refused dumps with a `DEFINER`, and the port can't see a session's roles. To log the primary's grant afterwards would have left a gap for a failover.

**A `GRANT` on a dropped routine stopped every follower.** The primary accepted it from a session that had once used the routine. The port now looks for the routine itself, and answers with error 1305.
It also keeps such a `GRANT` apart from each `DROP` of a routine or a database, as it does a `KILL`. A `GRANT` in computed text is not covered.

**An emptied password was expired on the followers.** `ALTER USER ... IDENTIFIED BY ''` now gets error 1592.
