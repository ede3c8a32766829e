// Package slots makes a shard's logical replication slots follow its primary.
//
// A logical slot is no part of the WAL, so by itself it would stay behind when the primary moves. The primary
// therefore publishes its slots, as a [Set], in the preface of the chunks of log that it gives (publish.go). Each
// follower stores the set beside its log (follow.go), and a promotion restores it in the server (restore.go).
// Two rules make that safe:
//
//   - A state is published only once the WAL that it speaks of has a write quorum.
//   - The primary vacuums no catalog row that the published state needs, until it has published a later one (catalog.go).
//
// So the state that came with a log's last chunk can decode that log. journal/logical-slots.md has the reasons.
//
// A [Keeper] does all this for one replica, which it sees through [Replica]. Its lock is taken last, also under the replica's own.
package slots
