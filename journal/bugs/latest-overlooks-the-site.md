# A restore to `latest` overlooked a far site

**Found** by a tester, a model.

**What happened.** The cohort lost its disks, while its site was cut off, or only the site's agents were down. The restore exited 0 with 1 of 21 rows, and the observers, which had all, were reseeded.

**Why.** Only an observer's own cell knows of it. The command took the replicas from the agents' reports, and the agent from its own cell.

**The fix.** Both read every cell's store, and ask the replicas that those list. A store that does not answer refuses the restore, unless `--lost` gives its cell up by name.

**Cost.** `latest` needs `--lost` while any cell's store is down, even if that cell has no replica of the shard.

**Tests.** `TestAReportForARestoreHasTheReplicasThatNoAgentSpeaksFor`, and two rows of `TestARestoreReplacesNoLogUntilEveryWriteQuorumIsFenced`.
