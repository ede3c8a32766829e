# Keeping the log for an absent member

A standby that was off for 36 s missed 1.4 GB of log and took a whole copy, since every replica kept 1 GiB whatever its shard's size. A shard of 22 MB could keep that 1 GiB too.

| Option | Result |
| --- | --- |
| Always keep as much log as data | Rejected on paper. It doubles the disk of every large shard, for a member that is seldom away. |
| Only the primary keeps more, since it knows who is away | Rejected on paper. A failover during the absence would cost the copy. |
| The primary tells its followers, once in each heartbeat, how much every member has | Chosen. A new primary that has not heard from a member goes by what it was last told. |

The extra is at most the size of the data, and the whole at most a quarter of the free space. The first version kept the larger of the flag and the data, not their sum, and the case above still took a copy. It is given up once the member is beyond reach.
The figure decides only what is trimmed, so no promise rests on it. A replica that has not been told it, as under an older primary or just after a restart, keeps `--keep-log-mib` as before.

While all members have the log, a PostgreSQL replica now keeps no more of it than it has data, and at least 64 MiB. MySQL's log also serves outside readers, so it keeps the flag's amount.
The server's own `wal_keep_size` is still 256 MB, and is now the larger part of a small, busy replica's disk.

A standby of a 1 GB shard that missed 1,376 MB now takes only the log. On four crowded cores it was healthy 44 s after its return, and 32 s with a copy in a quieter run, so this spares the network and the source more than it does time.
