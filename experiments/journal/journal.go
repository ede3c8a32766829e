// Package journal lets the replicas of a busy host share their writes to the disk.
//
// A replica sends each small append to its host, which makes many replicas' appends durable with
// one write. The replica keeps those bytes in memory, and puts them in its own log every few
// seconds, in one write too. That is a checkpoint. Until then the journal is part of the replica's disk:
//
//   - A log durably stores a Name before it relies on the journal, and drops it only after a checkpoint.
//   - A log that starts with a Name recovers its Piece first. If the journal is missing or damaged, so is the log.
//   - The journal never forgets a Piece that has had no checkpoint, however long its replica is away.
//   - The host decides nothing. If it is dead, frozen or slow, a replica uses its own log.
//
// The same code runs on real sockets and disks and in the simulation.
//
// It is not in the product. It takes a disk's requests down to a fifth, but saves no CPU over direct
// writes in ticks, and adds 2 ms to a write. It would pay on a disk that is out of operations. To try it,
// apply wire.patch, which also has its tests and mutants. journal/shared-journal.md has the figures.
package journal

import (
	"time"

	"cellmend/internal/sched"
)

// Name says where a log's latest bytes are.
type Name struct {
	// Journal is random, and new whenever a journal is made afresh. Stream is new each time that a
	// log begins to use one, so nothing that it sent before a restart or a reseed is taken for what it sent since.
	Journal, Stream uint64
}

// Piece is bytes that belong at an offset in one of a log's files.
type Piece struct {
	File   uint64
	Offset int64
	Data   []byte
}

// End is the offset after the piece.
func (p *Piece) End() int64 { return p.Offset + int64(len(p.Data)) }

// MaxPiece is the most that a log may send between two checkpoints.
const MaxPiece = 144 << 10

// Conn is one end of a connection between a replica and its host's journal. It keeps messages whole and in order.
type Conn interface {
	// Send does not yield, or keep the message. If it reports false, the connection is of no further use.
	Send(message []byte) bool
	Close()
}

// Dial connects a replica to its host's journal, and does not yield. Longest is the most that an answer can take.
type Dial func(s sched.Scheduler, longest int, receive func(message []byte)) (Link, error)

// Link is a replica's end of a connection. Its receive function is called with the turn for each
// message, which is valid only during the call, and then with nil if the host has gone.
type Link interface {
	Conn
	// Poll receives what has arrived, in case this process has been too slow to notice.
	Poll()
}

// Listener is the host's end of all the connections.
type Listener interface {
	// Receive yields for rest, and then until there are messages or timeout has passed, and passes on those that have arrived.
	// Each is valid only during its call. A nil one says that the replica has gone.
	Receive(rest, timeout time.Duration, take func(from Conn, message []byte))
}
