// Package brake keeps a primary from writing faster than the followers that could replace it apply, since a failover waits for their backlog.
//
// A follower's [Gauge] times its applier. Once that lags, it gives the index beyond which its backlog would be too long. The guard
// takes the best such index of a write quorum to the primary, whose [Brake] then pauses before each batch of commits.
// A pause is bounded, and an applier that stands still asks for none, so writes are slowed and never stopped.
//
// The primary's [Pacer] heeds the worst such index instead, and leaves the writers at least half of their rate.
package brake
