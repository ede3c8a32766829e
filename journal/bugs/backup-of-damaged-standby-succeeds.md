# A replica that was known to be damaged gave a base backup

## Found by

An outside check of backups and adoption, by a model.

## How it showed

`pg_basebackup` and `pg_verifybackup` succeeded on a held standby that had lost a table's file, and the restore could not read that table.

## Cause

The port lets a superuser on the same machine in to look at damaged data, and a backup's end did not ask about damage.

## Fix

The port refuses a backup while the files are damaged, and looks at them again before it passes on a backup's end.

## Cost

Each of a backup's commands waits for a look at the files, for 2.5 s at most.

## Test

`TestDamagedFilesGiveNoBaseBackup`.
