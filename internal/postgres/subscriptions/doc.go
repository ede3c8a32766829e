// Package subscriptions makes a shard's subscriptions commit with a write quorum, and reports those whose first copies keep failing.
//
// A subscription's workers commit as its row in pg_subscription says, whatever the server's settings, and by default that is
// asynchronously. Readers would then see rows that a failover can lose. The publisher never hears of such rows, whatever the
// setting, since the server's filter holds all that a worker sends.
//
// A new row is hidden until the guard acknowledges its commit. So a [Guard] first locks the catalog of replication origins,
// which every worker reads as it starts, and unlocks it once it has put the row right. If it can't, the probe does so later,
// and meanwhile the port holds each answer that could show such a commit.
package subscriptions
