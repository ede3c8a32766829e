// Package port is a replica's database port, the only way from a client to its PostgreSQL server.
//
// The [Replica] decides which sessions begin, and each session's [Gate] decides when an answer may be heard. A session's bytes
// pass through a [proxy.Pump], and it goes through these stages:
//
//   - session.go opens it, once identify.go has found who the client is. policy.go carries it from then on.
//   - entering.go has a request wait while the server is overloaded.
//   - needs.go says which answers need a confirmation, forecast.go which requests are likely to, and release.go holds those that must wait.
//   - pooled.go opens a session that shares backends, and link.go carries those, one at a time on a gateway's connection.
//   - staleness.go keeps a reader on a standby within its bound.
//   - holding.go holds new transactions during a planned move, and ahead.go has the exception for pipelined reads.
//
// The port does not parse SQL. Package pgwire follows the messages, framer.go and transaction.go add what only a port needs to
// know of a server's, and hints.go finds the few phrases of a request that no answer shows.
package port
