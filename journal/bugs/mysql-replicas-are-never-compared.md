# A MySQL follower that had run DDL differently could lead

An outside check, by a model, found many such statements. The screen refuses the known ones, but nothing noticed any other: the shard was shown as healthy, and a failover changed acknowledged rows.

Replicas now [compare their tables](../mysql-claims.md) after DDL. `TestAStatementThatPassesTheScreenAndDiffersIsFound` shows it, with hosts in two time zones and data that has none of its own.
The other tests in `internal/mysql/claims_test.go` cover crashes, failovers, mixed versions and writes meanwhile. The design's entry has the cost.
