// Package sessionstate reads what a PostgreSQL session has between two transactions, and gives the same to a new backend.
//
// The server is asked, since a function can take a lock or change a setting with no sign of it in any request. A [Survey] does that.
// It gives a [State] of settings and prepared statements, or the reason why the session can't move.
//
// Two things can't be listed in SQL, so a [Tracker] follows the client's requests for them: the unnamed statement, and the names
// of custom settings such as app.tenant. It only finds names that may be settings. Their values come from the server too.
//
// Some things can be neither read nor given: a seed for random() and its like (unlisted.go), what a library keeps (libraries.go), and
// the last draws from sequences (draws.go). A session that may depend on one of them is ended. So is one that may have run code which
// can no longer be read ([Marks]), and one whose new backend does not read back the same.
//
// The package has no connection, lock or goroutine. It runs none of the client's statements: they are only prepared again.
package sessionstate
