// Package child starts and judges a database server that runs as a child of its guard. It knows no engine.
//
// [Start] ties the server's life to the guard's. [Silences] says when one that does not answer is hung, which is a [Fault].
//
// Slow is not dead. A server that waits for a processor, for its disk or for its guard would gain nothing from being killed, so every
// deadline that can end a server is measured on a [Clock], which leaves those waits out. A [Crowd] keeps the server's own processes
// from being starved by its clients', and a [Door] keeps the guard's connections from queueing behind theirs.
//
// [Spills] fails a statement before its temporary files fill the disk.
//
// A [Lull] lets the guard's routine checks of the server sleep until an event concerns them.
//
// [Signal] reaches a process that was listed earlier, and never a stranger that has its id by now.
//
// All but Spills goes by what the kernel says of the processes, and so needs no answer from the server.
package child

// Server is a running server, as its guard sees it from outside.
type Server interface {
	// PID is the id of its first process, from which any others descend.
	PID() int
	// Processes returns the ids of the server's own processes, with those that serve the guard, and of the processes or threads
	// that serve clients.
	Processes() (own, clients []int)
	// AwaitsGuard reports whether one of them waits for something that the guard has yet to get round to.
	AwaitsGuard() bool
	// DiskStalled reports whether the guard's own sync of the server's disk is overdue.
	DiskStalled() bool
}
