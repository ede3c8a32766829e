// Package copies is the format of a MySQL replica's whole copy, and its two ends.
//
// A copy is a tar archive in an S2 stream, which has checksums and leaves out the zeros that fill InnoDB's files. It has, in this
// order: its version, the server's files as a crash or a clone left them, the history before some index that those files have
// reached, the log's entries from there on, and an end mark. The log comes last, so that it covers all that the files reflect.
//
// A [Sender] and a [Receiver] each run on a goroutine of their own, and meet the guard's calls through a pipe.
package copies
