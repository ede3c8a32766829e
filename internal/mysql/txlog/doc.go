// Package txlog is the durable log of a MySQL replica. The server's own binlog is thrown away at each start.
//
// An entry is a transaction as the primary's server wrote it, or an empty marker that opens a term. Indexes count entries
// from 1. A term's transactions come from one run of one server and have consecutive GTIDs, so a [History] of a few numbers
// for each term maps between indexes and GTIDs, for trimmed entries too.
//
// The log is a directory of segments. Each begins with the History before it, so trimming only deletes files. Entries are
// framed alike on disk and between replicas. Only the last segment can have a torn tail, since a segment is synced before the next is made.
//
// A long entry is never in memory. It comes into the log piece by piece, as spool.go describes, and a [Long] reads it likewise.
package txlog
