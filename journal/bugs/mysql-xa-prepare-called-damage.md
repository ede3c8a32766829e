# A deposed MySQL primary took a whole copy under a load of XA

An outside check, by a model, found it, about once in 20 changes of primary. The restarted server lacked the GTID of an `XA PREPARE`, and had later ones. The guard took any such hole with rows for damage.

A session finishes its own `XA PREPARE` after the group commit, so later transactions can reach InnoDB first. That is inferred from the holes, and was not read in MySQL's source.
None of them can depend on it, since it keeps its locks. So the start now applies it again, before the replica serves, unless the server has its XID or a later entry names that.
A hole that is an `XA COMMIT` or `XA ROLLBACK` was counted as done, and is now applied if its transaction is still prepared.

`TestAnXAStepThatALaterCommitHasPassedIsApplied` shows it. The cost was not measured.
