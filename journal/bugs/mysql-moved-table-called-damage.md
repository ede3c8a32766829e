# A MySQL replica that was killed as it moved a table was called damaged

An outside check killed replicas during `RENAME TABLE a.t TO b.t`. Their sound files were then called damaged, and replaced by a copy. A power cut that caught every replica
in that statement would have left the shard down until an operator accepted the damage. That was before any release had the engine.

A starting server compares its files with its dictionary before it undoes an unfinished statement. It refuses a file in another database's directory, logs it as missing, and only
then moves it back. The guard took that line for damage. A rename within one database, which was all that had been tested, logs no such line.

It would not do to look whether the file is there afterwards, since a file of that name might hold another tablespace. So a server that has called a file missing is started a second time,
and that start decides. `TestAStatementWithNoQuorumIsUndoneAndCanBeApplied` now moves, swaps and copies tables between databases.
