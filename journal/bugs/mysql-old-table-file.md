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

## Asking how the file got there

No sample of pages can be enough. InnoDB flushes in the order of each page's oldest change, so a copy may have the newest page and lack an older one. The last logged row has the same gap.
So the guard now also asks **how the file got there**, which does not depend on the copy's age.

| How a file is put back | What finds it |
| --- | --- |
| `mv`, `rsync`, `tar`, or `rm` and `cp` | The same tablespace has another inode or time of birth. |
| `cp`, or any other rewrite that first empties the file | The seal, a block reserved 1 TiB beyond the file's end, has been freed. No copy carries it. |
| `dd conv=notrunc` or `rsync --inplace`, under a running server | inotify says that a writer closed the file, while the server has it open still. |
| the same, with the server stopped | The file changed after the redo log and the doublewrite files last did, and those have no page on its way to it. |
| the redo log alone | InnoDB's own error for a page from the future, which the guard had not counted as damage. |

`strace` showed that the server closes a table's file only as it makes, renames or deletes it.

| Dropped | Why |
| --- | --- |
| A small process that outlives the guard, and notes when the server died | A kill of the whole tree or cgroup takes it too. |
| fanotify, which names the writer | With no privilege it names none. |
| `LOCK INSTANCE FOR BACKUP`, to tell the server's closes from others' | It waits behind a long `ALTER`, and holds up other DDL meanwhile. |

A `chown -R` and a move of the whole directory condemn nothing.

## Asking what the file must have

Each sign of a writer has a case in which the server leaves the same sign. `TestAnOldFileIsFoundThoughNothingShowsWhoWroteIt` writes an earlier copy in place in seven such cases.
With the code above, the follower was promoted in all seven. For three of them the sample had to be turned off, since on so small a file it had already read the page.

| The file was written | After the promotion |
| --- | --- |
| while the running server had not opened it | An acknowledged row was missing. |
| when it had not changed since a whole copy brought it | The same. |
| after the server had died amid a flush of it | The same. |
| before the whole directory was moved | The same. |
| with tablespaces over half of `innodb_open_files` | The row was still in the server's memory. |
| by a writer that kept it open | The same. |
| and was an undo file in use | The same. |

| Option | Outcome |
| --- | --- |
| fanotify with no privilege | It reports the pid only of the listener's own events. |
| A lease on each file that the server does not hold | A frozen guard would stop the server for 45 s, and nothing holds a lease while the replica is stopped. |
| Count the server's own opens, through seccomp | It too says nothing of a stopped replica. |
| Keep every page's position, and read a whole file on any doubt | Each crash is such a doubt, so a start would read all the busy tables. |
| **Follow the redo log, and keep each file's last changed pages** | Chosen. PostgreSQL's engine does that with the WAL, for one page of each table. |

Only the last was built. It had been dropped before, for needing a parser, and since a frozen guard would fall off the log's end. The parser is 300 lines, in `internal/mysql/redo`.
And a frozen guard feeds and acknowledges nothing, so its server soon writes no more.

- The guard reads only up to the checkpoint. Everything there is on disk, so it needs no sync, and no list of changes that are still on their way.
- InnoDB renames a file of the log when the checkpoint has passed it, and overwrites it only later. That rename wakes the guard. If it still misses a part, the reading of all pages makes up for it.
- Sixteen pages are kept for each file, since a copy that is made during a flush may have the last changed page and lack another.
- A table's file for which the log has nothing must not be modified at all.

The signs of a writer stay, for the other pages, and the sample is gone. Two of their gaps closed on the way. The server closes an undo file only as it starts, or while `undo_N_trunc.log` exists,
so undo files and `ibdata1` now get the third check too. And `innodb_open_files` now defaults to half of the process's limit.

**Wrong guesses.** Each would have condemned a sound replica, and now has a test.

- That every logged change is written before the checkpoint passes it. An index is built with no records, on free pages. If the build fails, InnoDB drops those pages unwritten, with any logged change
  that they had before they were freed. So a record that begins or ends an index voids what is known of its file, and the log beyond the checkpoint is read before any verdict.
- That sealing a file twice is harmless. It moves the time of modification. One run of the power cuts showed it.
- That only tables' and undo files count against `innodb_open_files`. Those of sessions' temporary tables do too, so under a low limit the server's own close was taken for another program's.

To look for more, three clients ran random DDL and writes through 14 failovers, restarts and copies, as an ordinary user, with every file verified every 20 ms. That was on 8.4 with a tmpfs
and on 9 with a disk, for 100 s each. They wrote 820 MB of redo into logs of 32 MB, with no false alarm and no part missed.

**What is left** is what the promises assume away for PostgreSQL too: a page that goes back, while its file keeps its last changed pages from before the checkpoint, and no sign of a writer is seen.
