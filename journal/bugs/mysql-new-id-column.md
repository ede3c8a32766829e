# A new AUTO_INCREMENT column had other numbers on MySQL's followers

An outside check, by a model, found it. Failed inserts had moved the primary's counter, and an `ALTER TABLE` then gave the attribute to a new column. The primary numbered its rows from 6, and the followers from 4.
A later `DELETE` hit another row on the followers.

The counter is not in the binlog. Trials on 8.4 and 9.6 showed that it is read only when a table that has such a column gets another, and that `AUTO_INCREMENT = n` in the same statement makes all agree.
So [the screen](../mysql-screen.md) refuses that one form, and names the cure. Widening a key, and adding the first such column, still pass.
It also refuses numbering under the session's `insert_id`, and in a table with no primary key, whose rows may lie in another order on a follower. That last one is by reasoning.

`TestWhatFollowersWouldRunDifferentlyIsRefusedAtNoCost` and `TestOrdinaryMigrationsAreAccepted` show it. The cost was not measured by itself.
