// Package access decides which clients a replica's port lets through to the server's own check of their password.
//
// The server sees every client as local, so it can't apply pg_hba.conf itself. The Keeper has the server parse
// the file, and matches each client against the result (login.go).
//
// That file is no part of the log, so a promotion would bring other rules into force. The primary therefore keeps
// its rules in the catalog too (catalog.go). Every replica applies those as well as its own, and a standby's file
// follows the primary's (files.go). A standby judges a client only once it has replayed each change of access that
// the primary has committed (standby.go).
//
// The Keeper's lock is taken before the engine's, and is held across queries to the server.
package access
