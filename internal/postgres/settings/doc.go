// Package settings keeps a PostgreSQL server's configuration as its operator wants it. None of that is in the WAL.
//
// Settings come from two places. The fleet file declares some for every replica: declaration.go writes
// those into the server's files, and drift.go reports what differs from them.
//
// ALTER SYSTEM changes one server's file of overrides. A primary copies that file into a note in the catalog, which
// the log carries, and the statement is acknowledged only once the note has a write quorum (note.go). The next
// primary takes the note's values over before its first client (inherit.go). A rewind or a whole copy replaces
// the file with its source's, so the replica's own values are put back afterwards (rebuild.go).
//
// A wrong setting may show only when the server next starts. So each replica keeps a copy of the last
// files that worked, and starts from those when its own fail (fallback.go).
//
// One setting is fixed in the server, and is given to sessions by the port instead (commit.go).
//
// Locks are taken in the order noting, writing, and then those of the access rules and of the engine.
package settings
