// Package screen refuses the statements that would make a shard's servers differ, and that no privilege can withhold.
//
// The binlog has DDL as text, so each follower computes by itself whatever that fills in. It has only some of the session's variables,
// and none of a table's counter. So a statement that builds or rebuilds a table is accepted only if all that it reads is known to be
// the same everywhere. build.go reads such a statement, rules.go judges it, and variables.go and functions.go list what is known.
//
// The rules are applied twice. A [Session] applies them at the port, where a refusal costs nothing. It follows PREPARE, EXECUTE and
// CALL (walk.go), but can't foresee text that a procedure computes. So [Screen.Check] applies them to each statement in the binlog,
// while its commit waits. The only way to undo one then is to kill the server.
//
// An applier also computes a row's generated columns, indexes and checks again, with settings of its own (settings.go). So the screen
// keeps the server's definitions (atlas.go, definitions.go), and from those all that a statement may read or set (reach.go). It asks the
// server for a session's values, and never takes them from a statement. A transaction that may have set one can't read it (standing.go).
//
// The binlog of a failed statement can differ from what InnoDB has undone of it. failures.go says when. A follower's cascade can meet other
// children than its primary's did, and keys.go says when.
//
// A read-only server gives a GTID to some statements that it refuses, such as an ANALYZE TABLE of a table that does not exist,
// so a follower's port refuses those kinds.
package screen
