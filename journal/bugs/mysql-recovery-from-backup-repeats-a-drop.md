# A recovery from a MySQL backup ran a DROP again

An outside check, by a model, found it. A backup that was rolled forward lacked acknowledged procedures.
InnoDB records no GTID for a `DROP ... IF EXISTS` that finds nothing, so the recovery ran it again after the `CREATE`.

A backup now counts as executed all that its source had before the clone, and all below each primary's highest GTID.
If the primary changes during the clone and the order is in doubt, it fails and asks for another try. `TestABackupCountsEveryGTIDBeforeItsInstant` shows it.
Earlier backups keep their holes.

That test has only the arithmetic, with no server. The check that found the bug rolls backups forward under load for four minutes, and passes on MySQL 8.4.
A change of primary during a real clone was not tried.
Speed was not measured.
