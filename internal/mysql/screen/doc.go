// Package screen refuses the statements that would make a shard's servers differ, and that no privilege can withhold.
//
// The binlog has an ALTER TABLE as a statement, so each follower computes by itself any values that it fills in. The binlog lacks a few
// things that such values can depend on: three variables of the session, and its CONNECTION_ID().
//
// A [Screen] lets the port refuse such a statement with a plain error. It sees only what a client sends as a statement, and not what
// PREPARE or a stored procedure runs. So [Check] also looks at each statement in the binlog, while its commit waits. The only way
// to undo one then is to kill the server.
//
// A read-only server gives a GTID to some statements that it refuses, such as an ANALYZE TABLE of a table that does not exist. That
// would cost a follower a whole copy, so the Screen of a follower's session refuses those kinds.
package screen
