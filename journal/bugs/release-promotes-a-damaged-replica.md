# `release` promoted a damaged replica

**Found by** an outside check, by a model.

**Seen:** a follower had reported `files-damaged`, and a sound one had the same log. `release --promote` took the damaged one, which lacked half of a table, and said nothing.

**Cause:** a release read only the ledger and the log, and not the stored list of losses.

**Fix:** every release reads that list, and refuses damaged data. So that the last copy can still be got out, `--promote` takes it if every other member is given as lost, and names the damage.

**Cost:** if the damaged replica has the longest log, the operator must choose between that tail and sound files.

**Tests:** `TestDamagedDataIsReleasedOnlyAsTheLastThatIsLeft`, and the case of this name.
