// Package pool lends a server's backends to sessions, for one transaction at a time.
//
// A [Session] stands where a backend would: it takes a client's bytes, and gives back what a backend of the client's own would
// have said. So the port's gates see no difference. Five rules keep it exact:
//
//  1. It never answers for the server. A request that gets no backend ends its session (session.go).
//  2. A backend is reset in full whenever it changes hands (reset.go).
//  3. A backend has one key for life, and is retired by lasting DDL (backend.go).
//  4. A session carries only what is exact (survey.go, statements.go). With anything else it keeps its backend.
//  5. A server has one budget of backends (budget.go).
//
// A transaction's words (effect.go), the database's code that those can reach (code.go) and its commands' tags decide whether the server
// is asked what the session now has, and whether it is pinned. They never spare a reset.
//
// [Pools] owns the backends and the queue. docs/postgres-pool.md is the manual, and journal/transaction-pool.md has the reasons.
package pool
