# A MySQL follower with one old table file was promoted

An outside check put one `.ibd` file of a stopped follower back to an earlier copy. The follower started, was called healthy, and took over in a switchover without 100 acknowledged rows.
That was before any release had the engine. The server's GTIDs are in other files, and InnoDB notices a page from the future, but not one from the past.

| Option | Outcome |
| --- | --- |
| Refuse a file whose `ctime` is after the server's death | A `chown -R` or a move to another disk would condemn every replica at once. |
| Look up each table's last logged row | The guard would have to parse row events, and know each table's key. |
| Remember a page of each file, and its position in the redo log | It goes by content alone, and costs one read for each file at a start. This is `internal/mysql/pages`. |

Only InnoDB knows which pages it has written, so the guard sweeps the changed files, at most 256 pages a second. **What is left** is a copy that is newer than the last mark, and a file that is
replaced under a running server. docs/mysql.md says so.
