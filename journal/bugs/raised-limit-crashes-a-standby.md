# A roll that raised `max_connections` crashed a standby

## Found by

An outside check, by a model, after a public report about Patroni.

## How it showed

The roll moved the primary to a restarted member while the third still had the old limit. That server exited with "insufficient parameter settings", and agents restarted it. No write was lost.

## Cause

A standby can't replay the WAL of a primary with a higher value of any of five limits.

## Fix

The guard already reads the log ahead of replay, and now notes those limits there. If they are above its server's, it feeds no further, shuts the server down cleanly, and starts it with them. That also works during a promotion.

Another order of the roll would not do. Hosts have primaries of some shards and standbys of others, and a failover amid the roll may leave no member with the old limit to choose.

## Test

`TestAStandbyRestartsByItselfBeforeItReplaysHigherLimits` and `TestAStandbyThatHasYetToReplayHigherLimitsIsPromoted`.

## Cost

That standby's sessions still end, and the roll restarts it once more. It goes on acknowledging writes meanwhile.
