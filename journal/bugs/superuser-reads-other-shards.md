# One shard's superuser read the host's key and the other shards

**Found** by reading the manual, which admitted it. A model reproduced it.

**What happened.** With the host as an ordinary user, `pg_read_binary_file` read the host's key and another replica's files. Under root it read those files through `/proc/PID/cwd`.

**Why.** All of a host's servers are one user's.

**The fix.** Each server and each run of pgBackRest is [confined](../confined-servers.md).

**Left open then.** [Archives, backups and more](superuser-reads-other-shards-backups.md). The guard is not confined, and has not been hardened against links that a server plants in its own directory.

**Cost.** For an ordinary user, each of those starts first runs `cellmend-postgres`, which took 10 ms to print its help on a crowded machine. The failover time was not measured.

**Tests.** `TestTheShardsOfOneHostShareNeitherSaltNorFiles`, `TestAnEnclosedCommandReadsOnlyWhatItIsShown`, `TestAFolderThatTheServerSeesOtherwiseIsRefused`.
