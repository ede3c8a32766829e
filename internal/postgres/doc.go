// Package postgres is an engine.Engine around one stock PostgreSQL server.
//
// The engine keeps its own copy of the WAL, and that copy is the replica's log:
// an index is an LSN at the end of a record, and each promotion opens a timeline.
// The server is derived from the log. As a standby it is fed only what has a write
// quorum. As a primary it has the engine for its only synchronous standby, so a
// commit returns only once the guard has committed it.
//
// # Where things happen
//
// The [Engine] keeps the log, the replica's role, and the ledger: a small file beside the log that lists its terms and their timelines.
//
//   - A commit passes through relay.go, intake.go and early.go. Package commitgate follows one from the client to its quorum.
//   - A standby's server is fed by feed.go.
//   - A promotion is the list of steps in promotion.go, and lead.go ends a term.
//   - The server is started and stopped in supervise.go. Package supervisor says when a run must end, package integrity what its
//     files have lost, and package rebuild replaces them.
//
// Every other concern is a package that owns its state, as listed below. One that needs the engine sees it through
// a small interface. That is mostly implemented here in the file of the same name, but in supervise.go for package supervisor, in
// staleness.go for freshness, in settings.go for unlogged, and in port.go and portgate.go for port.
//
// # Its packages
//
// None of these imports this package, or reaches a store.
//
//   - wal and stream have the WAL's format and the replication protocol. sealed and envelope have the engine's own formats.
//   - server runs PostgreSQL's programs, and serverlog keeps their log.
//   - port speaks to clients at a replica, and gateway for a whole fleet. They share the protocol in pgwire, and stray's
//     check of restores. hba and access decide who gets in, door which transactions wait under overload, and commitgate
//     when an answer may leave.
//   - handshake proves to a replica that a gateway's client has its certificate's key.
//   - sessionstate and relogin take a session to the next primary.
//   - settings, unlogged and objects carry out what a fleet file declares, and script runs an operator's SQL on every shard.
//   - sequences and collation check a promoted server. slots and subscriptions keep logical replication going through a failover.
//   - archive, pgbackrest, backups and restore keep the WAL archive and the backups. room stops writes before kept WAL fills the
//     disks. upgrade converts the data to a later major version.
//   - survey and adopt take a plain server's data in, and hand it back.
//
// # Turns and locks
//
// Exported methods other than Serve and Close need the scheduler's turn. The rest of the package runs on goroutines, outside it.
// The engine's locks are taken in this order: changing, saving, mu. A part's own lock that is never held across I/O comes after mu,
// so the engine may read a part's state under mu.
package postgres
