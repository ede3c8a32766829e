// Package backups has a primary take its shard's backups, on the schedule of package backupplan and when an operator asks.
//
// It keeps nothing but what the repository shows. A new primary reads that, and takes whatever is still due, so backups go on through
// failovers, and need no agent and no store. A backup that a failover cuts short is begun again, and its folder is deleted.
// A backup counts only once its taker has found the files sound after its end, and has noted that in the repository.
//
// Only a primary that serves may write to the repository. Nor can any other finish a backup, since a backup ends only once the archive
// has its WAL, and the archive takes only what has a write quorum.
package backups
