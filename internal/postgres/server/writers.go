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

	"cellmend/internal/cpu"
)

const (
	// A bulk writer has made bulkBytes of WAL within bulkWithin.
	bulkBytes, bulkWithin = 256 << 10, time.Second
	// One that only waits for a processor gets turnPatience, or it would never be caught on a busy machine.
	turnPatience = 50 * time.Millisecond
	// One that is eased may make easeBytes, which it is given easeWithin for.
	easeBytes, easeWithin = 16 << 10, 5 * time.Millisecond
	// walBytesAt is the offset of wal_bytes in WalUsage, of instrument.h.
	walBytesAt = 16
	// A backend is stopped up to stopTries times in a row, to catch it with no lock. Each time it gets stopPatience to stop.
	stopTries, stopPatience, stopPoll = 8, time.Millisecond, 50 * time.Microsecond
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

// Pause stops those that have written in bulk since an earlier call, until Resume. It may miss some.
func (w *Writers) Pause() {
	_, serving := w.process.children()
	before := w.seen
	w.seen = make(map[int]written, len(serving))
	for _, pid := range serving {
		now, err := w.read(pid)
		if err != nil {
			continue
		}
		was := before[pid]
		if now.at.Sub(was.at) > bulkWithin || w.paused[pid] != nil || now.bytes >= was.bytes+bulkBytes && w.stop(pid) {
			was = now
		}
		w.seen[pid] = was
	}
}

func (w *Writers) read(pid int) (written, error) {
	var word [8]byte
	err := readBackend(pid, w.usage+walBytesAt, word[:])
	return written{binary.LittleEndian.Uint64(word[:]), time.Now()}, err
}

// Ease lets each that is paused heed its signals and get past a brief lock. It pauses it again as soon as it writes
// on, since a backend makes more WAL between two calls of Pause than a slow link takes in a second.
func (w *Writers) Ease() {
	for _, pid := range slices.Collect(maps.Keys(w.paused)) {
		was, err := w.read(pid)
		w.resume(pid)
		for now := was; err == nil && now.at.Sub(was.at) < easeWithin; now, err = w.read(pid) {
			if now.bytes >= was.bytes+easeBytes && w.stop(pid) {
				break
			}
			time.Sleep(stopPoll)
		}
	}
}

// stop leaves a backend stopped only where it would heed a cancel request. It then holds no lightweight lock, on the WAL or on a page.
func (w *Writers) stop(pid int) bool {
	// The handle can't come to mean another process.
	backend, err := os.FindProcess(pid)
	if err != nil {
		return false
	}
	ours := slices.Contains(w.process.childIDs(), pid)
	for try := 0; ours && try < stopTries && cpu.State(pid) != "T" && backend.Signal(syscall.SIGSTOP) == nil; try++ {
		var holdoffs [4]byte
		if awaitStop(pid) && readBackend(pid, w.holdoffs, holdoffs[:]) == nil && holdoffs == [4]byte{} {
			w.paused[pid] = backend
			return true
		}
		_ = backend.Signal(syscall.SIGCONT) // it may have ended
		time.Sleep(stopPoll)
	}
	_ = backend.Release()
	return false
}

// awaitStop reports whether a backend that has been signalled stops in time.
func awaitStop(pid int) bool {
	for began := time.Now(); ; {
		time.Sleep(stopPoll)
		switch state, waited := cpu.State(pid), time.Since(began); {
		case strings.EqualFold(state, "T"): // the letter is in lower case under a tracer
			return true
		case waited > turnPatience, waited > stopPatience && state != "R":
			return false
		}
	}
}

// NoteOutrun has the server count as crowded for a while, if any is paused. Commits that are kept quick
// would otherwise hide the load, and a link that the load has filled would pass for a bad one.
func (w *Writers) NoteOutrun() {
	if len(w.paused) > 0 {
		w.process.Crowd.NoteOutrun()
	}
}

// Resume lets all go on.
func (w *Writers) Resume() {
	for pid := range w.paused {
		w.resume(pid)
	}
}

func (w *Writers) resume(pid int) {
	_, _ = w.paused[pid].Signal(syscall.SIGCONT), w.paused[pid].Release() // it may have been killed
	delete(w.paused, pid)
}
