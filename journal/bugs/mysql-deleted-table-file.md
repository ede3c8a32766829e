# A MySQL replica whose table's file was deleted could lead

A tester, a model, found it. The server worked on through the open file, and the guard took any file that went for a dropped table. The next start would have found it missing.

The guard now looks in the redo log for the server's own deletion. `TestATablesFileThatIsDeletedIsFound` shows it. Without inotify, or within a minute of a gap in the redo log, it is still found only at the next start.
