# A session that turned synchronous_commit off lost acknowledged commits

**Found** by an outside check, by a model. The manual admitted it, though P5 lists no such exception.

**What happened.** On a primary whose WAL could not reach its followers, a session set `synchronous_commit = off` and was told that its insert was done. The next primary lacked the row.
Any client could do that, with no operator's consent.

**Why.** The gate [held every other session](reader-sees-lost-async-commit.md) for such a commit, and exempted the one that had asked not to wait.

**The fix.** The exemption is gone, with the code that [judged it](read-before-async-command.md). The gate now also counts a `PREPARE TRANSACTION` as a commit, since its answer has no value, and so waited for nothing else.
Refusing the `SET` would miss functions, and break programs that set it only for speed.

**Cost.** Such a session is now slower than one with the default, since the guard must ask the server to flush. One client's inserts a second, in three runs of 2 s on three crowded cores with the data in memory:

| Setting | Before | After |
| --- | --- | --- |
| `on` | 725; 976; 757 | 971; 990; 1,213 |
| `off` | 1,397; 1,094; 1,381 | 533; 877; 643 |

Answers with no value now wait for another session's `PREPARE TRANSACTION` that is under way, as those with values did.

**Test.** `TestSessionThatTurnsSynchronousCommitOffHearsOfItsCommitOnlyWithAQuorum`, of whose seven forms six failed without the fix, and the case of this name.
