# Backups failed for a week after a bad full one was deleted

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** A full backup met a bad page, and was deleted. Each later one failed with "new backup label is not later than latest backup label".

**Why.** An incremental backup's label begins with its full one's, and pgBackRest 2.45 compares it with the labels of deleted backups too.

**The fix.** On that error the primary takes a full backup. That needs no state, so it also works after a failover, and for a backup that was deleted by hand.

**Cost.** One full backup. Not measured.

**Test.** `TestOnlyARelationsBadPageFailsABackupAndTheNextOneIsTaken`.
