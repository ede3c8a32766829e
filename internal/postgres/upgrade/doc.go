// Package upgrade turns a replica's data into that of a later major version of PostgreSQL, beside the present data.
//
// While the shard serves, each member stages a copy of its own data, and has a server of its own replay the log into that (stage.go).
// Once the shard is fenced and the members have the same log, each replays the rest. One of them runs pg_upgrade, which makes a new
// catalog and leaves the tables' files as they are (convert.go). The others take that catalog from it, and keep their own tables
// (catalog.go). The primary has read its copy beforehand, which its promotion would otherwise do (readback.go).
// So the pause does not depend on the size of the tables, and the present data is never touched.
//
// Three things keep the conversion from going round what the engine otherwise guards. The primary's own archiver finishes the old log
// before the fence (closing.go). The copy passes over transaction IDs and sequences by the code of a promotion (promote.go). And
// whatever the old cluster has and the new one does not show is refused by name (census.go, builtins.go and originals.go).
//
// The result is what package restore would have prepared, and the engine puts it in place in the same way.
// A rehearsal takes the same steps on one replica, and deletes the result. docs/protocol.md has the argument,
// and journal/major-upgrades.md the other designs.
//
// Nothing here is stored: a replica that starts deletes whatever an earlier run had staged.
package upgrade
