// Package server runs one stock mysqld, and says to it all that the guard has to say in SQL.
//
// A [Program] makes a data directory, and starts a [Process] on one. Each start has an empty run directory for its binlogs, relay
// logs and socket, a new UUID, and a new password for the guard's account. With no binlog, InnoDB rolls back every commit that
// was waiting for its acknowledgement, and the server knows only the GTIDs that InnoDB has. A Process is only ever killed, since
// a server that shuts down in good order commits what waits.
//
// The server listens only on its socket. A [Session] is the guard's pool of connections there.
package server
