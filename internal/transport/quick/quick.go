// Package quick reads and writes a TCP connection or a Unix socket without telling the Go runtime.
//
// The socket can't block, so the runtime's bookkeeping for a system call is not needed. It
// would wake a second thread for each message of a mostly idle process.
package quick

import "time"

// Stats is what the kernel knows of a connection.
type Stats struct {
	// Received and Delivered count the bytes that have come, and that the other end has acknowledged.
	Received, Delivered uint64
	// Quiet is how long ago the last bytes came.
	Quiet time.Duration
	// Repeats is how often the oldest data has been sent again with no acknowledgement.
	Repeats int
	// RoundTrip is the shortest seen.
	RoundTrip time.Duration
	// HungUp says that either end has closed, though bytes may be left to read.
	HungUp bool
}
