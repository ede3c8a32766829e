// Package wire frames the packets of MySQL's client protocol, and builds the few that the guard sends in a server's role.
//
// The guard's own SQL goes through go-sql-driver/mysql. This package is for what a driver has no call for: relaying
// a client's login, reading a binlog dump, and playing a binlog's source.
package wire
