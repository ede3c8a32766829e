# A table with its own FTS_DOC_ID stopped every follower

An outside check, by a model, found this. Two clients inserted a row each into a table with a `FULLTEXT` index and its own `FTS_DOC_ID`, and the later one committed first.
Both followers stopped with error 182. With the primary lost too, the shard stayed down.

InnoDB refuses an id below the highest that is committed, or 65,535 or more above it. The primary tests that at the insert, and an applier in the order of the commits.
To let only one transaction write such a table at a time would not be enough, since ids that are rolled back leave a gap that only followers see.

The port now refuses DDL that gives a column that name, and `adopt` refuses such a table. One can still exist, from an earlier release or a `CREATE TABLE ... SELECT`.
It raises an alert and can be read, but every write to it is refused until the column is renamed. So is computed text, which might write to it.

`TestATableWithItsOwnDocumentIDsTakesNoWrite` shows it, and runs the remedy.
