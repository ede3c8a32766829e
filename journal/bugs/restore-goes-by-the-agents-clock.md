# An agent's slow clock spoiled the undoing of a restore

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** With the agents a minute behind, a restore to some seconds before an earlier restore exited 0 without the rows of that time.

**Why.** The agent noted when a restore was made, and that decided which history a time named. Commits have the primary's time.

**The fix.** Each member tells the agent its database's time, and the agent goes by the primary's. If that is still too early, as in a note that an earlier build made,
[the search finds it out](restore-ignores-a-promotion.md) at the record that opened the restored timeline.

**Cost.** None is expected. Not measured.

**Tests.** `TestARestoreIsTimedByThePrimarysClock`, `TestARestoreIsUndoneThoughItsTimeWasNotedAsTooEarly`.
