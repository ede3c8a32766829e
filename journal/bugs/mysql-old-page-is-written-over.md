# A MySQL follower wrote over an old page, which hid it

A tester, a model, put an old page back on a running follower. The next insert gave it a new position, so every check passed, and a switchover lost a row.

A follower now reads a table's pages in the [ledger](mysql-old-page.md) before it applies the first write after a rest of 2 s. `TestAnOldPageIsFoundBeforeAWriteCanHideIt` shows it.

That leaves a primary, and a table that never rests, whose pages are only sampled. The redo log does not say which version of a page a change was made to, so nothing shows afterwards.
