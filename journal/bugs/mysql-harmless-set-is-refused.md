# Harmless MySQL writes were refused after a `SET` in their transaction

A tester, a model, found it. The [screen](../mysql-settings-that-rows-read.md) doubted `time_zone` and `sql_mode` after any `SET` within a transaction, though the log has the values of its first write.

A `SET` in a command of its own now raises no doubt before that write, or if the server then shows the same value as before. `TestSessionsWithTheirOwnZonesWriteRowsThatFollowersShare` shows both.
A real change after a write is still refused, since the port can't tell whether it bears on the row.
