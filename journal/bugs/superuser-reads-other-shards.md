# One shard's superuser read the host's key and the other shards

**Found** by reading the manual, which admitted it. A model reproduced it.

**What happened.** With the host as an ordinary user, `pg_read_binary_file` read the host's key and another replica's files. Under root it read those files through `/proc/PID/cwd`.

**Why.** All of a host's servers are one user's.

**The fix.** Each server and each run of pgBackRest is [confined](../confined-servers.md).

**Still open.** Other shards' archives and backups are not hidden: a replica does not know where other groups keep theirs, and a cover over a mount that comes and goes could swallow WAL.
Nor are the witnesses, other servers' segments in `/dev/shm`, or a host's `orders` file or a password's hash that is written anew after the server's start. A server can still signal the others. The guard is not confined, and has not been hardened against links that a server plants in its own directory.
Nothing is confined where user namespaces are forbidden.

**Cost.** For an ordinary user, each of those starts first runs `cellmend-postgres`, which took 10 ms to print its help on a crowded machine. The failover time was not measured.

**Tests.** `TestTheShardsOfOneHostShareNeitherSaltNorFiles`, `TestAnEnclosedCommandReadsOnlyWhatItIsShown`, `TestAFolderThatTheServerSeesOtherwiseIsRefused`.
