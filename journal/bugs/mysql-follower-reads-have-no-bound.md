# A MySQL follower's reads have no bound by default

The docs admit it, and `cases/open/mysql-follower-reads-have-no-bound` shows it. It stays open.

The attempt was to run a shard as it would be with a bound by default, at `--max-staleness 2s`. The case then passes. But a follower whose two peers had just been frozen refused even `SELECT 1` at once,
since it must ask another member before each answer. Released versions serve that read, and ask nobody.

A bound by the follower's own clock alone would avoid those two costs. It would still end every follower's sessions at once during an `ALTER TABLE` that outlasts it, since they all run that together.
That is reasoning: a trial with 131,072 rows had no read refused. No default suits both a migration and a reader, so the operator still chooses.
