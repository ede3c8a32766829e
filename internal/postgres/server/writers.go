package server

import (
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/cpu"
	"cellmend/internal/sched"
)

const (
	// A bulk writer has made bulkBytes of WAL within bulkWithin.
	bulkBytes, bulkWithin = 64 << 10, time.Second
	// One that only waits for a processor gets turnPatience, or it would never be caught on a busy machine.
	turnPatience = 50 * time.Millisecond
	// One that is eased may make easeBytes, which it is given easeWithin for.
	easeBytes, easeWithin = 16 << 10, 5 * time.Millisecond
	// walBytesAt is the offset of wal_bytes in WalUsage, of instrument.h.
	walBytesAt = 16
	// A backend is stopped up to stopRounds times in a row, to catch it with no lock. Each time it gets stopPatience to stop.
	stopRounds, stopPatience, stopPoll = 16, time.Millisecond, 50 * time.Microsecond
)

// Writers pauses the clients' backends that make WAL in bulk. It is not for concurrent use.
type Writers struct {
	process *Process
	// usage and holdoffs are addresses in each backend's own memory.
	usage, holdoffs int64
	seen            map[int]written
	paused          map[int]*os.Process
}

// written is how much WAL a backend had made by some time.
type written struct {
	bytes uint64
	at    time.Time
}

// OpenWriters needs the right to trace the server.
func (p *Process) OpenWriters() (*Writers, error) {
	usage, unnamed := addressOf(p.cmd.Process.Pid, "pgWalUsage")
	holdoffs, err := addressOf(p.cmd.Process.Pid, "InterruptHoldoffCount")
	return &Writers{process: p, usage: usage, holdoffs: holdoffs, paused: map[int]*os.Process{}}, errors.Join(unnamed, err)
}

// Pause stops those that write in bulk, until Resume. It may miss some, or catch a busy session that wrote
// as much long ago. That costs the session little, since its commit would wait for the same lead.
func (w *Writers) Pause() {
	_, serving := w.process.children()
	before := w.seen
	w.seen = make(map[int]written, len(serving))
	var found []int
	for _, pid := range serving {
		was := before[pid]
		if w.paused[pid] != nil {
			w.seen[pid] = was
			continue
		}
		now, err := w.read(pid)
		if err != nil {
			continue
		}
		recent := now.at.Sub(was.at) <= bulkWithin
		if now.bytes >= was.bytes+bulkBytes && w.worthStopping(pid, recent) && w.stop(pid) {
			found = append(found, pid)
		} else if !recent {
			was = now
		}
		w.seen[pid] = was
	}
	w.settle(found)
}

// worthStopping leaves out a backend that sleeps, unless it has lately written and holds no lock, as between two pieces of a COPY.
func (w *Writers) worthStopping(pid int, recent bool) bool {
	state := cpu.State(pid)
	return state == "R" || state != "T" && recent && w.holdsNothing(pid)
}

// holdsNothing reports whether a backend would heed a cancel request. It then holds no lightweight lock, on the WAL or on a page.
func (w *Writers) holdsNothing(pid int) bool {
	var holdoffs [4]byte
	return readBackend(pid, w.holdoffs, holdoffs[:]) == nil && holdoffs == [4]byte{}
}

func (w *Writers) read(pid int) (written, error) {
	var word [8]byte
	err := readBackend(pid, w.usage+walBytesAt, word[:])
	return written{binary.LittleEndian.Uint64(word[:]), time.Now()}, err
}

// Paused counts those that are.
func (w *Writers) Paused() int { return len(w.paused) }

// Ease lets so many of them, chosen at random, heed their signals and get past a brief lock. It pauses each again as soon as it writes on.
func (w *Writers) Ease(count int) {
	paused := slices.Collect(maps.Keys(w.paused))
	for _, pid := range paused[:min(count, len(paused))] {
		was, err := w.read(pid)
		w.signal(pid, syscall.SIGCONT)
		now := was
		for ; err == nil && now.at.Sub(was.at) < easeWithin && now.bytes < was.bytes+easeBytes; now, err = w.read(pid) {
			nap()
		}
		if now.bytes < was.bytes+easeBytes && cpu.State(pid) != "R" {
			w.seen[pid] = was // it may be an ordinary session
			w.resume(pid)
			continue
		}
		w.signal(pid, syscall.SIGSTOP)
		w.settle([]int{pid})
	}
}

// stop signals a backend wherever it is, and settle must follow.
func (w *Writers) stop(pid int) bool {
	// The handle can't come to mean another process.
	backend, err := os.FindProcess(pid)
	if err != nil {
		return false
	}
	if !slices.Contains(w.process.childIDs(), pid) || backend.Signal(syscall.SIGSTOP) != nil {
		_ = backend.Release()
		return false
	}
	w.paused[pid] = backend
	return true
}

// settle leaves backends stopped only where they hold nothing. Those that hold a lock are moved on in short steps, one at a time, while the rest
// stand still. Any that ran meanwhile would make more WAL than a slow link takes in a second. One that can't be caught is let go.
func (w *Writers) settle(stopped []int) {
	for round := 0; round < stopRounds && len(stopped) > 0; round++ {
		stopped = slices.DeleteFunc(stopped, func(pid int) bool {
			if round > 0 {
				w.signal(pid, syscall.SIGCONT)
				nap()
				w.signal(pid, syscall.SIGSTOP)
			}
			if !awaitStop(pid) {
				w.resume(pid)
				return true
			}
			return w.holdsNothing(pid)
		})
	}
	for _, pid := range stopped {
		w.resume(pid)
	}
}

// nap sleeps for stopPoll. The runtime's own timers would take a millisecond, and so would the slack of a guard's threads.
func nap() {
	sched.BePunctual()
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(stopPoll))), nil) // a signal only shortens it
}

// awaitStop reports whether a backend that has been signalled stops in time.
func awaitStop(pid int) bool {
	for began := time.Now(); ; nap() {
		switch state, waited := cpu.State(pid), time.Since(began); {
		case strings.EqualFold(state, "T"): // the letter is in lower case under a tracer
			return true
		case waited > turnPatience, waited > stopPatience && state != "R":
			return false
		}
	}
}

func (w *Writers) signal(pid int, signal syscall.Signal) { _ = w.paused[pid].Signal(signal) } // it may have ended

// Resume lets all go on.
func (w *Writers) Resume() {
	for pid := range w.paused {
		// It has shown what it is, so little more WAL will have it paused again.
		if now, err := w.read(pid); err == nil && now.bytes >= bulkBytes {
			w.seen[pid] = written{now.bytes - bulkBytes + easeBytes, now.at}
		}
		w.resume(pid)
	}
}

func (w *Writers) resume(pid int) {
	_, _ = w.paused[pid].Signal(syscall.SIGCONT), w.paused[pid].Release() // it may have been killed
	delete(w.paused, pid)
}
