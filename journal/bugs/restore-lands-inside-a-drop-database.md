# A restore to the middle of a DROP DATABASE lost the database

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** A busy shard was restored to a time at which a drop had begun and not committed. The command exited 0, and the database could not be opened.

**Why.** Replay ends at the last commit of any transaction. The drop had by then marked the database as invalid, in place. [The earlier fix](restore-replays-a-later-drop.md) covered only a quiet shard.

**The fix.** The search follows each drop from that mark to its end, and the restore refuses a time in between. It names the last time before the drop.
To stop there unasked would have left out other commits. A vacuum changes the same row in place, so the search may read on past the time, until a deletion of that row tells the two apart, or a minute has passed.

**Cost.** Up to a minute more of WAL is read, after such a vacuum. Not measured.

**Test.** `TestARestoreToTheMiddleOfADropDatabaseIsRefused`.
