package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"cellmend/internal/disk/raw"
)

const (
	// block is the unit of a direct write. A device that needs a larger one refuses, and gets plain writes.
	block = 4 << 10
	// directBytes is the longest direct write. A longer one is worth the thread that a plain write blocks.
	directBytes = 192 << 10
)

// watcher is a scheduler that can wait for a descriptor with no thread, as sched.Real can.
type watcher interface {
	Watch(fd int, ready func()) (stop func(), err error)
}

// directLog appends past the page cache, with one system call and no thread that waits.
//
// Each append writes whole blocks with O_DIRECT and O_DSYNC: what the last block already held,
// then the new bytes, then zeros. That is what the kernel writes back after a plain append, so a
// power loss can leave nothing that it could not before.
//
// The first append is plain. So is any that is long, or that the kernel or the file system does not take.
type directLog struct {
	*osFile
	watcher watcher
	// path is nil until the first append has ended, and stays so where direct writes are not to be had.
	path  *directPath
	tried bool
	// end is where the last append ended, or -1 if the ring's buffer does not hold what its block has up to there.
	end int64
	// uncached says that the last append was direct.
	uncached, closed bool
	// pending is the append that the ring is writing.
	pending appending
}

type appending struct {
	p       []byte
	offset  int64
	reserve int
	done    func(error)
}

// span is the length of the blocks that an append touches.
func (a appending) span() int {
	return (int(a.offset%block) + len(a.p) + a.reserve + block - 1) / block * block
}

// directPath is what direct writes need.
type directPath struct {
	fd      int
	ring    *raw.Ring
	unwatch func()
}

func (o osFS) OpenLog(path string) (Log, error) {
	file, err := o.open(path, 0)
	if err != nil {
		return nil, err
	}
	file.learnMedium()
	o.s.Outside(func() {
		// A direct write can outlive its process, and would overwrite what the next one has written. It
		// keeps its descriptor's lock until it ends. Where there are no locks, there are no direct writes either.
		_ = file.control(func(fd int) error { return errors.Join(lock(fd, unix.LOCK_EX), lock(fd, unix.LOCK_UN)) })
	})
	if w, ok := o.s.(watcher); ok && file.tmpfs == nil {
		return &directLog{osFile: file, watcher: w, end: -1}, nil
	}
	return PlainLog(o.s, file), nil
}

func lock(fd, how int) error {
	for {
		if err := unix.Flock(fd, how); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (l *directLog) Append(p []byte, offset int64, reserve int, done func(error)) {
	a := appending{p, offset, reserve, done}
	if offset == l.end && a.span() <= directBytes {
		copy(l.path.ring.Buffer[offset%block:], p)
		if l.path.ring.Write(l.path.fd, a.span(), offset-offset%block) == nil {
			l.pending = a
			return
		}
	}
	l.appendPlainly(a)
}

// collect ends the pending append, if the kernel has.
func (l *directLog) collect() {
	ring, a := l.path.ring, l.pending
	if !ring.Ended() {
		return
	}
	l.pending = appending{}
	switch written, err := ring.Result(); {
	case written == a.span():
		// The last block moves to the front of the buffer, and the rest is zeros again.
		used := int(a.offset%block) + len(a.p)
		kept := copy(ring.Buffer, ring.Buffer[used-used%block:used])
		clear(ring.Buffer[kept:used])
		l.end, l.uncached = a.offset+int64(len(a.p)), true
		a.done(nil)
	case errors.Is(err, unix.EINVAL), errors.Is(err, unix.EOPNOTSUPP):
		l.dropPath().close()
		l.appendPlainly(a)
	case err == nil, isAny(err, unix.EAGAIN, unix.EINTR, unix.ECANCELED, unix.ENOMEM, unix.EFBIG, unix.EPERM):
		l.appendPlainly(a) // It finishes the write, or finds out why it was cut short.
	default:
		l.end = -1
		a.done(fileSyncError(&fs.PathError{Op: "write", Path: l.file.Name(), Err: err})) // the write was a sync too
	}
}

func (l *directLog) appendPlainly(a appending) {
	if kept := a.offset % block; a.offset == l.end && l.uncached {
		// Writing the block from its start depends on nothing that the page cache may have kept of it.
		a.p, a.offset = slices.Concat(l.path.ring.Buffer[:kept], a.p), a.offset-kept
	}
	l.end, l.uncached = -1, false
	l.fs.s.Go(func() {
		err := writeAndSync(l.osFile, a.p, a.offset, a.reserve)
		if err == nil {
			l.prepare(a.offset + int64(len(a.p)))
		}
		a.done(err)
	})
}

// prepare lets the next append be direct, if it can.
func (l *directLog) prepare(end int64) {
	if !l.tried && !l.closed {
		l.tried = true
		l.path = l.openPath()
	}
	if l.path == nil {
		return
	}
	last := make([]byte, end%block)
	if _, err := l.ReadAt(last, end-end%block); err == nil && l.path != nil {
		// This turns the buffer back into zeros, and gives back what memory it took.
		if unix.Madvise(l.path.ring.Buffer, unix.MADV_DONTNEED) == nil {
			copy(l.path.ring.Buffer, last)
			l.end = end
		}
	}
}

// openPath returns nil if anything is missing. It waits for no device, and does not yield.
func (l *directLog) openPath() *directPath {
	path := &directPath{fd: -1}
	err := l.control(func(fd int) (err error) {
		path.fd, err = unix.Open(fmt.Sprint("/proc/self/fd/", fd), unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC|unix.O_CLOEXEC, 0)
		return err
	})
	if err == nil {
		err = lock(path.fd, unix.LOCK_EX|unix.LOCK_NB)
	}
	if err == nil {
		path.ring, err = raw.NewRing(directBytes)
	}
	if err == nil {
		path.unwatch, err = l.watcher.Watch(path.ring.Descriptor(), l.collect)
	}
	if err != nil {
		path.close()
		return nil
	}
	return path
}

// dropPath ends direct writes, and returns the path for the caller to close.
func (l *directLog) dropPath() *directPath {
	path := l.path
	path.unwatch()
	l.path, l.end = nil, -1
	return path
}

func (p *directPath) close() {
	if p.ring != nil {
		p.ring.Close()
	}
	if p.fd >= 0 {
		_ = unix.Close(p.fd) // Nothing is buffered in it.
	}
}

func (l *directLog) WriteAt(p []byte, offset int64) (int, error) {
	l.end = -1
	return l.osFile.WriteAt(p, offset)
}

func (l *directLog) Truncate(size int64) error {
	l.end = -1
	return l.osFile.Truncate(size)
}

func (l *directLog) Close() error {
	if l.closed = true; l.path == nil {
		return l.osFile.Close()
	}
	path, done := l.dropPath(), l.pending.done
	if done != nil {
		l.fs.s.Go(func() { done(os.ErrClosed) })
	}
	return l.fs.do(func() error {
		if done != nil {
			path.ring.Await()
		}
		path.close()
		return l.file.Close()
	})
}
