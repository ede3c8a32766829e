# `adopt` took the data of a running MySQL server

A tester, a model, found it. The only sign that it looked for was the temporary tablespaces, which a server may keep on another disk.

It now also looks for InnoDB's locks on its files, and for changes after the redo log's checkpoint, both before and after the copy. `TestAServerWithItsTemporaryFilesElsewhereMustBeShutDownToo` shows it.
