# Restores expired the backups that the next restore needed

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** With `keep-full: 2`, two restores to times that proved too late deleted both backups from before the mistake, within half a minute.

**Why.** Each restored history takes a full backup at once, and pgBackRest counted those with the rest.

**The fix.** The primary picks the oldest full backup to keep, and gives pgBackRest the count that leads to it.

- For one `full-every` after a restore, or a day, the retention stands as it did at the restore.
- A full backup that was taken only because of a restore never takes an older one's place. Nor does one that is not sound, or that is of writes which were given up.
- A primary that finds a later timeline in the archive expires nothing. It is in a region that was given up, and the backups are the promoted site's.

To keep everything until `--discard-old` was simpler, but a repository would then grow for as long as that was forgotten.

**Cost.** The repository holds one more full backup for each restore, until an older one expires. Not measured.

**Tests.** `TestTheBackupAfterARestoreLeavesTheOneThatAnUndoNeeds`, `TestRestoresAndBadBackupsDoNotUseTheRetentionUp`.
