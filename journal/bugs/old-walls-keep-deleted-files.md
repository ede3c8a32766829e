# Old walls kept deleted files on the disk

**Found** by a tester, a model, before any release had it.

**What happened.** A dump of 20 MiB directly in `/mnt/archive` was replaced twelve times and then deleted. The disk had 240 MiB in use that no file held.

**Why.** A covered folder's other entries are [put back](../confined-servers.md#other-shards-archives) by mounts, and new walls were laid over the old. A mount keeps its file for as long as the server runs.

**The fix.** Once the new walls are in place, the old mounts of files are taken off. Those of directories stay, since they may carry covers. So each change still leaves a few mounts.

**Tests.** `TestOldWallsKeepNoDeletedFileOnTheDisk`.
