# `release` promoted a damaged replica

**Found by** an outside check, by a model.

**Seen:** a follower had reported `files-damaged`, and a sound one had the same log. `release --promote` took the damaged one, which lacked half of a table, and said nothing.

**Cause:** a release read only the ledger and the log, and not the stored list of losses.

**Fix:** every release reads that list, and refuses damaged data. So that the last copy can still be got out, `--promote` takes it if every other member is given as lost, and names the damage.

**What failed:** the first fix counted only losses that a catalog had confirmed. A tester, a model, locked `pg_class`, and got a halved table promoted. A doubt now counts too.

**Later:** a release did not look at the files again, so it missed harm from after the replica's last look. It now measures them and reads every page, against the stored extents and the log,
and stores nothing. For a primary it takes the end of the log from `pg_wal`. So a release takes as long as one reading of the data, which was not measured. With no catalog to ask,
it also refuses harm to a file that no table has. `TestAReleaseFindsHarmFromAfterTheReplicaStopped` shows it.

**Cost:** if the damaged replica has the longest log, the operator must choose between that tail and sound files.

**Tests:** `TestDamagedDataIsReleasedOnlyAsTheLastThatIsLeft`, the case of this name, and `release-promotes-a-doubted-replica`.
