// Package pool lends a server's backends to sessions, for one transaction at a time.
//
// A [Session] stands where a backend would: it takes a client's bytes, and gives back what a backend of the client's own would
// have said. So the port's gates see no difference. Three things keep it exact:
//
//   - A backend is reset whenever it changes hands, and is then given the new session's settings (reset.go). The session's
//     prepared statements follow when it uses them (statements.go).
//   - A transaction is known to leave nothing behind only if its words (effect.go), the database's code that those can reach
//     (code.go) and its commands' tags all say so. After any other, the server is asked what the session now has (survey.go).
//   - A session with something that can't be read or given again keeps its backend, which then serves nobody else.
//
// [Pools] owns the backends and the queue. docs/postgres-pool.md is the manual, and journal/transaction-pool.md has the reasons.
package pool
