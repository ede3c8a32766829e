# `archive-async` in the credentials file stopped the archive

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** An existing `pgbackrest.conf` was named as the credentials. It had `archive-async=y`, and no segment was archived.

**Why.** The command names the data directory as `/proc/self/cwd`, and the asynchronous process leaves that directory.

**The fix.** The command line overrides the file's options that would stop or lose data: `archive-async`, `archive-push-queue-max`, `archive-check` and the retention.
`archive_command` is part of the declaration, so it changes at the next `apply`.

**Cost.** None is expected. Not measured.

**Test.** `TestOtherOptionsInTheCredentialsFileDoNotStopTheArchive`.
