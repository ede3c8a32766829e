# Anyone could read a MySQL backup

An outside check, by a model, found it. A backup to another file system, and any release, had the umask's modes, since `os.CopyFS` keeps none.

The directory now gets the mode 0700 before it leaves its stage. `TestDataLeavesAReplicaOnlyIfSoundAndStaysPrivate` shows it,
and also that a backup fails if damage is found while it is made.

The test fails without the fix, and passes on MySQL 8.4 and 9. The check that found the bug passes on 8.4.
Speed was not measured.
