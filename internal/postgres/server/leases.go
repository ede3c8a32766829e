package server

import (
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// A watch hears nothing of a descriptor or a mapping that is older than itself. But the kernel gives a write lease only on a file's sole
// opening. So one that is granted, and given back at once, proves that nobody else had the file open. From then on the events tell of all.
//
// The server's startup process keeps a busy file open for good, so the lease is taken on a copy of its descriptor. Its other processes
// close their files after each restartpoint, which leaves a moment for that. Where the kernel refuses any of this, nothing is proved.

// proveCounts tries each file that at most one of the server's processes has open. It needs mu, and follows a match.
func (o *Openers) proveCounts() {
	tried := false
	for _, w := range o.byWatch {
		if len(w.holders) > 1 || w.counted && !w.recount && w.surplus() == 0 {
			continue
		}
		fd, err := o.soleOpening(w)
		if err != nil {
			continue
		}
		var info unix.Stat_t
		if unix.Fstat(fd, &info) == nil && w.inode == (inode{info.Dev, info.Ino}) {
			o.proveCount(w, fd)
		}
		_, tried = unix.Close(fd), true // nothing was written through it
	}
	if tried {
		o.drain()
	}
}

// proveCount takes what should be a file's sole opening.
func (o *Openers) proveCount(w *watchedFile, fd int) {
	refused := setLease(fd, unix.F_WRLCK) != nil
	// Any other opening waits for the lease, so the events are then complete and stand still.
	o.drain()
	switch {
	case refused:
		w.counted = w.counted && w.open > 1 // or else there is an opening that no event has told of
		return
	case w.closed != 0: // the holder may be another by now
	case w.open != 1:
		w.open, w.doubted = 1, time.Now()
		fallthrough
	default:
		w.counted, w.recount = true, false
	}
	_ = setLease(fd, unix.F_UNLCK) // it fails only if the lease has gone
}

func setLease(fd, kind int) error {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, kind)
	return err
}

// soleOpening returns a copy of the descriptor of a file's one holder, or a new one if it has none. That may be of another file by now.
func (o *Openers) soleOpening(w *watchedFile) (fd int, err error) {
	for h := range w.holders {
		theirs, err := strconv.Atoi(h.fd)
		if err != nil {
			return -1, err
		}
		process, err := unix.PidfdOpen(h.pid, 0)
		if err != nil {
			return -1, err
		}
		fd, err = unix.PidfdGetfd(process, theirs, 0)
		_ = unix.Close(process) // it is only a handle
		return fd, err
	}
	return unix.Open(filepath.Join(o.files.root, w.name), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
}
