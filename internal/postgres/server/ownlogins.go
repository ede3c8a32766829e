package server

import (
	"bytes"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// receiptRoutine logs that a connection has come, before its process can know whose that is.
	receiptRoutine = "BackendInitialize"
	// A receipt is held back for at most receiptPatience, while the guard waits to learn the process of a connection of its own.
	receiptPatience = 5 * time.Second
)

// ownLogins keeps the guard's own logins out of a server's log. No setting of a session's can, since log_connections acts before
// those are read. The kernel names the process that wrote each piece of the log, and the one that answered each connection, so
// nothing that a client sends can pass for the guard's. An error always stays in the log.
type ownLogins struct {
	output io.Writer
	// logged returns how many bytes the server has written to its log so far.
	logged func() uint64
	// held and taken belong to the log's reader. taken is how many bytes that has read.
	held  []logPiece
	taken uint64

	mu sync.Mutex
	// knocking counts the guard's connections whose process is not known yet.
	knocking int
	// ended has the processes of the others, and how long the log was when each login ended. A later process may have the same id.
	ended map[int]uint64
	// passed is how much of the log has been dealt with.
	passed uint64
}

// logPiece is what one process wrote.
type logPiece struct {
	writer int
	text   []byte
	offset uint64
	at     time.Time
}

// begin is called before the guard connects. Its result must be given the process that answered, or 0, and then be told when the login has ended.
func (o *ownLogins) begin() (answered func(pid int) (end func())) {
	o.locked(func() { o.knocking++ })
	return func(pid int) func() {
		o.locked(func() { o.knocking, o.ended[pid] = o.knocking-1, math.MaxUint64 })
		return func() {
			length := o.logged()
			o.locked(func() {
				o.ended[pid] = length
				maps.DeleteFunc(o.ended, func(_ int, end uint64) bool { return end <= o.passed })
			})
		}
	}
}

func (o *ownLogins) locked(use func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	use()
}

// take passes a piece of the log on, unless it only tells of a login of the guard's.
func (o *ownLogins) take(writer int, text []byte) {
	o.release(func(p logPiece) bool { return p.writer == writer })
	piece := logPiece{writer, text, o.taken, time.Now()}
	o.taken += uint64(len(text))
	var knocking bool
	if o.locked(func() { knocking = o.knocking > 0 }); knocking && bytes.Contains(text, []byte(receiptRoutine)) {
		piece.text = bytes.Clone(text)
		o.held = append(o.held, piece)
	} else {
		o.write(piece)
	}
}

// review passes on the receipts whose owners are known by now, and reports whether any are still held.
func (o *ownLogins) review() (holding bool) {
	var knocking bool
	o.locked(func() { knocking = o.knocking > 0 })
	o.release(func(p logPiece) bool { return !knocking || time.Since(p.at) > receiptPatience })
	if len(o.held) == 0 {
		o.locked(func() { o.passed = o.taken })
	}
	return len(o.held) > 0
}

func (o *ownLogins) release(due func(logPiece) bool) {
	o.held = slices.DeleteFunc(o.held, func(p logPiece) bool {
		if !due(p) {
			return false
		}
		o.write(p)
		return true
	})
}

func (o *ownLogins) write(p logPiece) {
	var own bool
	if o.locked(func() { own = p.writer != 0 && p.offset < o.ended[p.writer] }); !own || hasError(p.text) {
		_, _ = o.output.Write(p.text) // a lost line must not stop the server
	}
}

// hasError reports whether some log has an entry that is more than news, or than the answer of a server that is still starting.
func hasError(log []byte) bool {
	for line := range bytes.SplitSeq(log, []byte("\n")) {
		if start := entryStart.FindSubmatch(line); start != nil && string(start[2]) != "00000" && string(start[2]) != cannotConnectNow {
			return true
		}
	}
	return false
}

// nameSenders has the kernel say which process sent each piece that a Unix socket receives. One read then never joins two processes' pieces.
func nameSenders(socket int, on bool) error {
	var value int
	if on {
		value = 1
	}
	return unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PASSCRED, value)
}

// senderSpace returns room for the control message that senderIn reads.
func senderSpace() []byte { return make([]byte, unix.CmsgSpace(unix.SizeofUcred)) }

// senderIn returns the process that a control message names, or 0.
func senderIn(control []byte) int {
	if messages, err := unix.ParseSocketControlMessage(control); err == nil && len(messages) > 0 {
		if sender, err := unix.ParseUnixCredentials(&messages[0]); err == nil {
			return int(sender.Pid)
		}
	}
	return 0
}
