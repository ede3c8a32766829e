// Package binlog knows as much of MySQL's binary log as the guard needs, and does no I/O but to read a file's first event.
//
// A transaction is a run of events, of which the first gives its GTID and its whole length. So the guard carries
// transactions as they are, and parses neither SQL nor rows. A [Set] is a server's account of the transactions that it has.
package binlog
