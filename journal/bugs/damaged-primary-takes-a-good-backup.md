# A primary with damaged files gave a backup that was listed as good

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** A primary reported a short table file, and stayed, since the global store was down. Its next backup was listed. A restore from it lacked half of the table, and so did a replica that was reseeded from it.

**Why.** Only `pg_basebackup` asked about damage. pgBackRest checks the pages that are there, and can't know that any are missing.

**The fix.** The primary verifies its files before a backup and after it. To delete a bad backup afterwards is not enough, since the same damage brings a failover, and pgBackRest will not delete a repository's only full backup.
So a backup is written with a note that it is unchecked, which the primary changes once the files have passed. Until then no schedule, list, retention, restore or reseed takes it, and the next primary deletes it.

The first version only measured the files, and a tester, a model, had it approve a backup with a zeroed page. So the primary now also reads every page after the backup, as its daily scan does.
A page that is old but well formed still passes.

**Cost.** One more reading of all the data, some looks at the files' lengths, and two more calls of pgBackRest for each backup. Not measured. A primary that dies just after a backup's end loses that backup. Earlier backups have no note, and still count.

**Tests.** `TestFilesThatAreDamagedBeforeOrDuringABackupGiveNone`, `TestAPageThatWasZeroedSinceTheLastScanFailsABackup`.
