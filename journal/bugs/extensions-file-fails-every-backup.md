# An extension's file failed every backup

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** With a small file of an extension's in `global/`, each backup was deleted as having wrong checksums, on every primary.

**Why.** pgBackRest takes any file there for pages, and flags the whole backup.

**The fix.** The primary reads the backup's list of errors, counts only the files of relations, and names them. A backup that it has approved is sound, whatever the flag says.

**Cost.** One more call of pgBackRest for a flagged backup. Not measured.

**Test.** `TestOnlyARelationsBadPageFailsABackupAndTheNextOneIsTaken`.
