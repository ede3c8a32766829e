# A backup that could not be restored expired the last good one

**Found** by a tester, a model. It was in `92c9a090`.

**What happened.** During a full backup a database was cloned with `STRATEGY FILE_COPY`, and its template was changed. The backup was listed, and `keep-full: 1` expired the one before. Every restore was then refused.

**Why.** Only a restore read the backup's WAL for such a clone.

**The fix.** The primary reads that WAL back from the archive, in the same way, before it approves a backup. Its own log may have been trimmed by then, and the reading also shows that the archive's copy is sound.

**Cost.** The WAL that was written during a backup is fetched once. Not measured.

**Test.** `TestABackupThatACloneHasSpoiledTakesNoGoodOnesPlace`.
