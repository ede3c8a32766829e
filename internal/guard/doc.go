// Package guard is what a replica enforces, whatever its database: it accepts changes only under rising tokens, confirms
// a primary before it follows it, does not count while it may have forgotten, and gates every acknowledgement.
//
// A [Guard] wraps an engine and serves the replica API. It runs under one scheduler, so its parts share no lock, and
// every method needs the turn. Status and votes never wait for a disk.
//
// This package admits each change (change.go), carries out a mend or a promotion (mend.go), begins each run (run.go),
// and reports (status.go). The rest is in parts, each of which uses only those above it in this list:
//
//	env        the replica's identity, timers and log
//	promise    its token, record and boot id, on disk and in its witness
//	revert     notices a machine that was reverted to a snapshot
//	peer       calls the other members
//	health     measures the disk, the links and the flow of the log
//	database   lets one change at a time reach the engine
//	transfer   moves entries in pieces that fit the link
//	copying    moves whole copies, block by block
//	detector   finds out whether the primary is silent, or its port closed
//	confirm    asks the cohort whether a primary's term is the newest
//	exclusion  remembers which followers a primary has stopped counting
//	waitnote   remembers how long agents have waited for the other replicas
//	staleness  says how old a follower's rows may be
//	catchup    runs a term change's sync, and a reseed
//	site       lets the replicas at a far site share one stream of the log
//	leader     is the primary's side of replication
//	follower   is the other side
//
// What a part needs of the guard, or of a part below it in the list, it declares as a small interface, and wiring.go meets them all.
package guard
