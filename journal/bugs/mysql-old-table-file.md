# A MySQL follower with one old table file was promoted

An outside check put one `.ibd` file of a stopped follower back to an earlier copy. The follower started, was called healthy, and took over in a switchover without 100 acknowledged rows.
That was before any release had the engine. The server's GTIDs are in other files, and InnoDB notices a page from the future, but not one from the past.

| Option | Outcome |
| --- | --- |
| Refuse a file whose `ctime` is after the server's death | A `chown -R` or a move to another disk would condemn every replica at once. |
| Look up each table's last logged row | The guard would have to parse row events, and know each table's key. |
| Remember a page of each file, and its position in the redo log | It goes by content alone, and costs one read for each file at a start. This is `internal/mysql/pages`. |

Only InnoDB knows which pages it has written, so the guard sweeps the changed files, at most 256 pages a second. That left a copy that is newer than the last mark, and a file that is
replaced under a running server. A case showed the first, by freezing the guard during the server's last flush.

## Closing the kind

No sample of pages can be enough. InnoDB flushes in the order of each page's oldest change, so a copy may have the newest page and lack an older one. The last logged row has the same gap.
So the guard now also asks **how the file got there**, which does not depend on the copy's age.

| How a file is put back | What finds it |
| --- | --- |
| `mv`, `rsync`, `tar`, or `rm` and `cp` | The same tablespace has another inode or time of birth. |
| `cp`, or any other rewrite that first empties the file | The seal, a block reserved 1 TiB beyond the file's end, has been freed. No copy carries it. |
| `dd conv=notrunc` or `rsync --inplace`, under a running server | inotify says that a writer closed the file, while the server has it open still. |
| the same, with the server stopped | The file changed after the redo log and the doublewrite files last did, and those have no page on its way to it. |
| the redo log alone | InnoDB's own error for a page from the future, which the guard had not counted as damage. |

`strace` showed that the server closes a table's file only as it makes, renames or deletes it. It closes its undo files many times, so those go without the third check.

| Dropped | Why |
| --- | --- |
| A small process that outlives the guard, and notes when the server died | A kill of the whole tree or cgroup takes it too. |
| Follow the redo log | It needs a parser for every record type, and a frozen guard falls off its end. |
| fanotify, which names the writer | With no privilege it names none. |
| `LOCK INSTANCE FOR BACKUP`, to tell the server's closes from others' | It waits behind a long `ALTER`, and holds up other DDL meanwhile. |

A `chown -R` and a move of the whole directory condemn nothing: after a move, only the pages are compared. Only the marks find pages that are written in place, with no emptying, into a file that the
server was flushing as it died, or that a running server does not keep open, or under a guard that never runs again. That looks the same as a disk that loses a write, which the promises exclude.
