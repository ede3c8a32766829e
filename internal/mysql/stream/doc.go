// Package stream is the two ends of MySQL's replication protocol that a guard plays toward its own server.
//
// Toward a primary's server it is the only semi-synchronous replica. A [Dump] reads whole transactions, each of which
// waits in the server, prepared and invisible, until the Dump acknowledges it.
//
// Toward a follower's server it is the source. A [Source] lets that server in, and a [Feed] gives it transactions.
package stream
