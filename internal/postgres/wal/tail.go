package wal

import (
	"bytes"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// A Tail reads the first of these at once, and up to the second if it is all records.
const firstWindow, lastWindow = 16 << 10, 1 << 20

// barrenRun is so much WAL with no commit that a bulk load is likely.
const barrenRun = 128 << 10

// Tail reads a running server's WAL as it is written, before the server has synced it.
type Tail struct {
	files   Files
	writes  *os.File
	buffer  []byte
	segment held
	// barren ends the last long run that had no commit.
	barren LSN
}

// OpenTail watches a server's files. It takes one of the user's inotify instances.
func OpenTail(files Files) (*Tail, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	t := &Tail{files: files, writes: os.NewFile(uintptr(fd), files.Dir), buffer: make([]byte, lastWindow)}
	if _, err := unix.InotifyAddWatch(fd, files.Dir, unix.IN_MODIFY); err != nil {
		return nil, errors.Join(os.NewSyscallError("inotify_add_watch", err), t.Close())
	}
	return t, nil
}

// Interrupt ends a Wait, and every later one. It may overlap with anything.
func (t *Tail) Interrupt() { _ = t.writes.SetReadDeadline(time.Unix(1, 0)) } // it fails only once closed

// Close does not wait for the kernel, which takes tens of milliseconds to let go of an inotify instance. A fence would wait for that.
func (t *Tail) Close() error {
	t.Interrupt()
	t.segment.release()
	sched.CloseApart(t.writes)
	return nil
}

// Wait returns once a file has been written since it last returned.
func (t *Tail) Wait() error {
	_, err := t.writes.Read(t.buffer)
	return err
}

// Barren reports whether a boundary lies in a long run with no commit, so that Commits would give nothing.
func (t *Tail) Barren(after LSN) bool { return after < t.barren }

// Commits returns the records from the boundary after to the last commit that
// has been written.
//
// The server writes whole pages, so a page may end in a record that a backend
// was still copying. Stopping at a commit leaves nearly all of those unread, and
// the checksum refuses the rest.
//
// It gives nothing from within a long run that had no commit. Searching that
// again at each write would hold the log far behind a bulk load.
func (t *Tail) Commits(after LSN) ([]byte, error) {
	if t.Barren(after) {
		return nil, nil
	}
	var data []byte
	end, committed, last := after, after, LSN(0)
	for window := firstWindow; window <= lastWindow; window *= 4 {
		n, err := t.files.readInto(&t.segment, t.buffer[len(data):window], after+LSN(len(data)))
		if err != nil {
			return nil, err
		}
		for data = t.buffer[:len(data)+n]; err == nil; {
			var r record
			if r, err = t.files.Size.record(data[end-after:], end); err == nil && t.files.Size.recycled(r, end) {
				err = ErrInvalid
			}
			if err == nil {
				err = t.files.checkLink(r, end, last)
			}
			if err == nil {
				if last, end = end, r.end; r.commits() {
					committed = end
				}
			}
		}
		if !errors.Is(err, io.ErrUnexpectedEOF) || len(data) < window {
			break
		}
	}
	if committed == after && (len(data) == lastWindow || end-after >= barrenRun) {
		t.barren = end
	}
	// A read can overlap a write, and no checksum covers a page's header. But with
	// the commit there, all that comes before it has been written by now.
	records := make([]byte, committed-after)
	if n, err := t.files.readInto(&t.segment, records, after); err != nil || !bytes.Equal(records[:n], data[:committed-after]) {
		return nil, err
	}
	return records, nil
}
