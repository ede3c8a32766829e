// Package mysql is an engine.Engine around one stock MySQL server.
//
// The engine keeps its own log of transactions, and the server is derived from that. The server commits only what has a write
// quorum. As a follower it is fed only such entries. As a primary it has the engine for its only semi-synchronous replica, so each
// commit waits, prepared and invisible, until the guard has committed it. Its binlog is thrown away at each start, which rolls
// back whatever was waiting. So a deposed primary rejoins with no rewind, and the server need sync nothing for a commit.
//
// # Where things happen
//
//   - log.go has the guard's calls on the log, which package txlog stores. lead.go begins and ends a term.
//   - supervise.go starts the server again and again. One run of it is in run.go, and watch.go probes it, and calls promote.go.
//   - A follower's server, and any client that asks for the binlog, is fed by feed.go.
//   - A primary's commits pass through intake.go. Package stream speaks for both.
//   - claims.go has replicas compare their tables after DDL, and unappliable.go deals with an entry that no server can apply.
//   - Clients come through package port, which asks service.go who may come in, and when an answer may leave.
//   - copy.go gives and takes whole copies, in the format of package copies. seed.go makes a shard's first data.
//   - upkeep.go trims the log, checks the files with package pages, and tries the disk.
//   - state.go tells the guard how it all stands.
//
// # Its other packages
//
// None of these imports this package.
//
//   - wire and binlog have MySQL's own formats, and home the layout of a replica's directory. replay finds a server's place in
//     the log.
//   - server runs mysqld and has most of the guard's SQL, and settings applies what a fleet file declares.
//   - screen refuses statements that would make servers differ, and compare finds tables that differ nonetheless.
//   - pages finds files that are corrupt or have been put back.
//   - exchange says what each answer needs of the read gate, and brake slows a primary whose followers lag.
//   - gateway gives a shard a fixed address, and handover adopts, releases and backs up its data.
//
// # Turns and locks
//
// Exported methods other than Serve and Close need the scheduler's turn. The rest of the package runs on goroutines, outside it.
// The engine's locks are taken in this order: changing, mu. The state of the log and of the settings may be read under mu.
package mysql
