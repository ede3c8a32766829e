# A restore to just before a DROP DATABASE did not bring the database back

**Found** from outside, within minutes of the first version of `cellmend restore`. No release had it.

**What happened.** On a quiet shard, a restore to two seconds before `DROP DATABASE` succeeded, and the database was still gone. With any other commit in between, it came back.

**Why.** The replay used `recovery_target_time`. That stops just before the first commit which is later than the time, and only the ends of transactions have times.
`DROP DATABASE` marks the database invalid in place and removes its files before it commits, so the replay did all of that, and left out only the commit.

**The fix.** A record with no time may be from any moment between its neighbours that have one. So the restore now ends just after the last commit, rollback or `PREPARE` that is no later than the time,
or at the backup's end if there is none. The replica reads the archive first to find that record, and gives the server its address. That closes the kind: nothing is replayed that is not known to be from before the time.

It costs a second reading of the WAL since the backup. A search for drops alone would have cost the same, and left any other change that a rollback does not undo.

**Test.** `TestARestoreBringsBackADatabaseThatWasDroppedWithNoCommitInBetween`, which failed before.
