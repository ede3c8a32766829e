// Package port is a MySQL replica's database port, which is the only way for a client to reach the server.
//
// The port ends the client's TLS, relays its login to the server's socket, and then hands both connections to an event loop of
// package proxy. A session belongs to one [Service]: one run of the server in one role. It ends with that.
//
// An answer is held until two things are known. First, the server has committed nothing that lacks a write quorum, which it does if
// it is sent SIGTERM, or semi-synchronous replication is turned off, or a follower is made writable. That check runs in rounds, and
// one serves every session that waits. Second, on a primary, package readgate is clear for the answer. So a deposed primary shows
// nothing stale, and acknowledges no write that happened to change nothing there. Package exchange says what each answer needs.
//
// Before a planned move, package quiesce has the port hold new transactions while the open ones end (moves.go).
package port
