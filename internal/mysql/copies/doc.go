// Package copies is the format of a MySQL replica's whole copy.
//
// A copy is a set of files. Under data/ it has the server's, as a crash or a clone left them. Under entries/ it has its version, the
// history before some index that those files have reached, and the log's entries from there on, in numbered files.
// The log is listed last, so that it covers all that the server's files reflect.
package copies
