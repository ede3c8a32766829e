// Package unlogged keeps a shard from losing unlogged tables that its operator has not given up.
//
// An unlogged table or sequence is in no log, so it is empty after every failover or move of the primary.
// The operator accepts that by declaring the word "unlogged" in the setting cellmend.expendable.
//
// Without that consent none can be made. Each unlogged relation has a file called its init fork, and the
// server's filter asks a Keeper before any process but the one that replays WAL may create such a file.
// So a shard that has none when a move is planned still has none when the move is made.
//
// A shard may have some from before: from an earlier release, or from a consent that was withdrawn.
// They go on working. For as long as they exist the primary raises an alert, and objects to planned moves.
package unlogged
