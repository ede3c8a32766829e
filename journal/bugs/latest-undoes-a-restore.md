# `restore --to latest` brought back a history that a restore had ended

**Seen:** a shard was restored to a time before a switchover and a backup. It took more writes, which were archived, but its new full backup had not ended. Every disk was then lost.
`cellmend restore --to latest` succeeded, with the abandoned history: the wrong `DELETE` was back, and every write since the first restore was gone.

**Cause:** a replica with no ledger learned of the shard's restores only from the notes of its last backup. That backup was on the ended branch, so the newer timeline, which does not descend from it, was taken for a lost region's.

**Fix:** the history file of each timeline that descends from a restore now describes that in a comment. The archive gets the file before any WAL of the new history, and a recovery reads every history file above the last timeline that it knows.
An annotation on the last backup was the other way, but nothing orders that before the WAL, and it fails just when backups do.

A waiver can also begin a branch that does not descend from the last backup's timeline. With no ledger left to say whose that is, `--to latest` now refuses.

**Test:** `TestBackups/BackupsStandInForOneLostDiskAndForAll`. No release had restores.
