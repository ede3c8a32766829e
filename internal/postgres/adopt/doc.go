// Package adopt moves data between a plain PostgreSQL server and a replica, by renaming its directory.
//
// An [Adoption] runs beside a serving server, with rights over both it and the replica. It checks all that can be checked, leaves a
// [Plan] in the replica's home, and waits. When the shard starts, the replica calls [Ask], and only then is the server stopped.
// A [Release] goes the other way, for a replica that has been stopped, and also undoes an adoption that was not finished.
//
// Each runs as a command of its own, so the package shares no state with a running engine: only files, and one socket.
package adopt
