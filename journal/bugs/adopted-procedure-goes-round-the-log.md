# An adopted procedure wrote behind the log

An outside check, by a model, found it. A procedure of root's set `sql_log_bin = 0`, and a failover lost its rows. Adoption locked root, but a locked definer's privileges still hold.

Adoption now revokes the unsafe privileges of locked definers, and refuses programs that plainly need them. A running shard alerts about such programs.
To refuse all of root's programs would have turned most databases away. `TestAdoptedDataHasNothingThatGoesRoundTheLog` shows it.
Definers in shards that were adopted earlier keep their privileges.

The test fails without the fix, and passes on MySQL 8.4 and 9. The check that found the bug passes on 8.4.
Speed was not measured.
