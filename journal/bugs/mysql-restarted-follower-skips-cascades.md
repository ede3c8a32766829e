# A restarted MySQL follower skipped cascades

A tester, a model, found it by comparing rows after a random run. Four clients deleted different parents while a follower restarted. That follower kept some of the children, was called healthy, and served them after a switchover.

InnoDB puts a table into its cache, and only then opens the children that refer to it (`dd_open_table`). A second applier that comes meanwhile finds a parent with no foreign keys. A new primary's clients could meet the same.

Each start now opens every table that takes part in a foreign key, one at a time, before anything else uses the server. `TestAServerKnowsItsForeignKeysBeforeItAppliesAnything` shows it.
That costs a query for each such table, which was not measured.

DDL might open the same window. Thirteen kinds of it, on parents and on children, were each followed six times by four deletions at once, and no cascade was missed.
A follower that has missed one already is found only by the [claims](../mysql-claims.md) after an `ALTER TABLE` of the child.
