# A full disk had MySQL's files called overwritten, or left its server asleep

A tester, a model, found both, with ext4 disks that were full for some seconds.

When a write that lengthens a file fails, ext4 frees every block beyond the file's end. That broke the file's [seal](mysql-old-table-file.md), on all three replicas at once, and the shard stayed down.
The guard now leaves an empty file, `current/filled`, when it or its server finds the disk full. While that is there, files are judged by their content alone. One whose seal has broken goes without from then on.
`TestAWriteThatFailedOnAFullDiskIsNoDamage` shows it.

A server that can't write its binlog or relay log tries again only once a minute, so a follower missed P1. The guard now hears it say so, and counts it as hung as soon as the disk has room.
That costs a restart, or on a primary a failover. `TestAServerThatSleepsOnAFullDiskIsHeard` covers the hearing.
