# One shard's superuser read the other shards' backups

**Found** by an outside check, by a model.

**What happened.** `pg_read_binary_file` read another shard's backups, archive and credentials, the host's witnesses, and its copy of the declarations once an `apply` had replaced that.
A program that the server ran could signal other servers. On a machine with no user namespaces it could read the host's key.

**Why.** A server's walls were fixed at its start, and listed only the host's keys and replicas. A rename takes a cover off a single file.

**The fix.** The guard [finds other shards' places](../confined-servers.md#other-shards-archives), and keeps the walls up to date. Landlock stands in for namespaces, and with neither a replica does not start.

**Still open.** What shards share, such as an ssh key or a group's one file of credentials. [The manual](../../docs/security.md#what-is-not-defended) lists it.

**Tests.** `TestASuperuserReadsNoOtherShardsBackups`, `TestOnlyOtherShardsFilesAreHidden`, `TestARunningCommandsWallsCanBeChanged`, `TestAPlantedLinkShowsNothing`, `TestLandlockRefusesWhatIsHidden`.
