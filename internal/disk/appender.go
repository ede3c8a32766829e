package disk

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// A log's end is read again soon, to feed its database, so recalledBytes of it stay in memory. A log that takes that much
// within recalledFor would outrun them, and have all its bytes read back from the disk. It goes through the page cache for cachedFor.
const (
	recalledBytes          = 192 << 10
	recalledFor, cachedFor = 100 * time.Millisecond, time.Second
)

// So does a log that takes busyAppends in that time. Its clients wait on one append after another, and share the cost of each.
// A direct one ends on a kernel thread, which on a crowded machine can take a millisecond more (journal/lean-loop.md).
const busyAppends = 15

// Segment is the file that a log now grows in. It is open for reading and writing.
type Segment struct {
	*os.File
	// Number tells it from the log's other files.
	Number uint64
}

// Appender makes direct appends for a log that goroutines keep in files of its own, as Log does for coroutines.
// Every write to those files must go through it, or follow a Write or a Release. The zero value is ready, and it is safe for concurrent use.
type Appender struct {
	// writing is held across each write, and guards the fields down to mu.
	writing sync.Mutex
	ended   *sched.Readable
	locked  fileID
	// taken is how much the log has been charged with since counted. It takes no direct append before cachedUntil.
	taken                int
	counted, cachedUntil time.Time

	// mu is never held across I/O. The rest, and what direct holds, change only under both locks.
	mu      sync.Mutex
	segment Segment
	// direct is nil if the segment takes no direct writes.
	direct *direct
	// offered is the length of an append that is under way, and that can be recalled already.
	offered int
}

// appended has the files that this process's Appenders have locked, by their fileID.
var appended sync.Map

type fileID struct{ device, inode uint64 }

// AwaitAppends returns once no dead process's append can land in a file. A log must call it before it reads its last files.
func AwaitAppends(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	var stat unix.Stat_t
	if err = unix.Fstat(int(file.Fd()), &stat); err == nil {
		// A log that is opened again would otherwise wait for its own earlier self.
		if _, own := appended.Load(fileID{stat.Dev, stat.Ino}); !own {
			awaitDirect(int(file.Fd()))
		}
	}
	return errors.Join(err, file.Close())
}

// TryAppend durably writes p at offset, where the file's content ends and only zeros may follow. All before it must be durable already.
// If it reports false the caller must write the same bytes by Write, and sync them. An error is that of a failed sync.
func (a *Appender) TryAppend(s Segment, p []byte, offset int64) (done bool, err error) {
	return a.TryOffering(s, p, offset, nil)
}

// TryOffering is TryAppend, and calls offer, unless that is nil, as soon as the write has begun and Recall has its bytes.
// It reports false only if it has not called that.
func (a *Appender) TryOffering(s Segment, p []byte, offset int64, offer func()) (done bool, err error) {
	a.writing.Lock()
	defer a.writing.Unlock()
	if a.outruns(len(p), time.Now()) || span(offset, len(p)) > directBytes || !a.prepare(s, offset) || !a.direct.begin(p, offset, 0) {
		return false, nil
	}
	if offer != nil {
		a.mu.Lock()
		a.offered = len(p)
		a.mu.Unlock()
		offer()
	}
	if a.ended.Await() != nil {
		a.direct.ring.Await()
	}
	a.mu.Lock()
	if err = a.direct.finish(); err == nil || errors.Is(err, ErrSyncFailed) {
		a.offered = 0
	} else if a.offered > 0 {
		a.direct.end = offset // A full disk has it forget what its buffer still holds.
	}
	a.mu.Unlock()
	switch {
	case a.offered > 0:
		return true, a.finishPlainly(s, errors.Is(err, errNotDirect))
	case errors.Is(err, errNotDirect):
		a.use(s, nil)
	case err == nil, errors.Is(err, ErrSyncFailed):
		return true, err
	}
	return false, nil // On a full disk, only the plain calls tell a failed write from a failed sync.
}

// finishPlainly writes and syncs an append that was offered, and that the kernel did not finish. Recall has its bytes until the file does.
func (a *Appender) finishPlainly(s Segment, never bool) error {
	d := a.direct
	first := d.end - d.end%block
	_, err := s.WriteAt(d.ring.Buffer[first-d.base:d.end-d.base+int64(a.offered)], first)
	a.mu.Lock()
	a.offered = 0
	d.forget()
	if a.mu.Unlock(); never {
		a.use(s, nil)
	}
	if err == nil {
		err = s.Sync()
	}
	if err != nil {
		return errors.Join(ErrSyncFailed, err)
	}
	return nil
}

// outruns counts an append, and reports whether the log is too fast or too busy for direct ones.
func (a *Appender) outruns(length int, now time.Time) bool {
	if a.taken += max(length, recalledBytes/busyAppends); a.taken > recalledBytes {
		if now.Sub(a.counted) < recalledFor {
			a.cachedUntil = now.Add(cachedFor)
		}
		a.taken, a.counted = 0, now
	}
	return now.Before(a.cachedUntil)
}

// prepare reports whether an append at an offset can be direct.
func (a *Appender) prepare(s Segment, offset int64) bool {
	if s != a.segment {
		a.use(s, nil) // which frees the lock, if it is the same file under a new descriptor
		a.use(s, a.open(s))
	}
	if a.direct == nil || a.direct.end == offset {
		return a.direct != nil
	}
	last := make([]byte, offset%block)
	if _, err := s.ReadAt(last, offset-offset%block); err != nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.direct.resume(last, offset)
	return true
}

// open returns nil unless the segment is a file on a disk that takes direct writes.
func (a *Appender) open(s Segment) *direct {
	fd := int(s.Fd())
	var system unix.Statfs_t
	var stat unix.Stat_t
	if unix.Fstat(fd, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG || unix.Fstatfs(fd, &system) != nil || system.Type == unix.TMPFS_MAGIC {
		return nil
	}
	d := openDirect(fd, s.Name(), recalledBytes)
	if d == nil {
		return nil
	}
	// The process also carries its database's sessions, and must answer for a stalled disk.
	d.ring.ByWorker = true
	var err error
	if a.ended, err = sched.NewReadable(d.ring.Descriptor(), d.ring.Ended); err != nil {
		d.close()
		return nil
	}
	a.locked = fileID{stat.Dev, stat.Ino}
	appended.Store(a.locked, nil)
	return d
}

// use closes the present means of direct writes, and takes others.
func (a *Appender) use(s Segment, d *direct) {
	a.mu.Lock()
	old := a.direct
	a.segment, a.direct = s, d
	if a.mu.Unlock(); old != nil {
		appended.Delete(a.locked)
		a.ended.Close()
		old.close()
	}
}

// Write is a plain write, with no sync.
func (a *Appender) Write(s Segment, p []byte, offset int64) error {
	a.writing.Lock()
	defer a.writing.Unlock()
	if s != a.segment {
		a.use(Segment{}, nil)
	} else if a.direct != nil {
		a.mu.Lock()
		p, offset = a.direct.plainly(p, offset)
		a.mu.Unlock()
	}
	_, err := s.WriteAt(p, offset)
	return err
}

// Recall fills in as much of the end of p as is in memory, of a segment's bytes from an offset on. It returns
// the start of p, which is left to be read from the file. It does not wait for a write.
func (a *Appender) Recall(number uint64, p []byte, offset int64) (left []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	d, end := a.direct, offset+int64(len(p))
	if d == nil || number != a.segment.Number {
		return p
	}
	held := d.end + int64(a.offered)
	if a.offered > 0 && offset < held && held < end { // The file may lack what was offered, and has only zeros after it.
		clear(p[held-offset:])
		p, end = p[:held-offset], held
	}
	if end > held || end <= d.base {
		return p
	}
	from := max(offset, d.base)
	copy(p[from-offset:], d.ring.Buffer[from-d.base:end-d.base])
	return p[:from-offset]
}

// Release waits for any write, and frees all that the Appender holds. It can still be used.
func (a *Appender) Release() {
	a.writing.Lock()
	defer a.writing.Unlock()
	a.use(Segment{}, nil)
}
