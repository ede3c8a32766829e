package disk

import (
	"errors"
	"fmt"
	"io/fs"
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

// A direct append that ends with either of these has shown nothing wrong with the disk. A plain one
// finishes it, or finds out why it was cut short. After errNotDirect, every later one would end the same way.
var (
	errCutShort  = errors.New("the direct write was cut short")
	errNotDirect = errors.New("the file takes no direct writes")
)

// direct appends to a file past the page cache, with one system call and no thread that waits. Every engine's log goes through it.
//
// Each append writes whole blocks with O_DIRECT and O_DSYNC: what the last block already held,
// then the new bytes, then zeros. That is what the kernel writes back after a plain append, so a
// power loss can leave nothing that it could not before.
type direct struct {
	fd   int
	name string
	ring *raw.Ring
	// The ring's buffer holds the file from base, which begins a block, up to end, and then zeros. End is -1 while it holds nothing.
	base, end int64
	// kept is how much the buffer goes on holding before the last block, for those who read the log.
	kept int64
	// uncached says that the last append was direct.
	uncached bool
	// length and span are those of the append under way, without and with the rest of its blocks.
	length, span int
}

// openDirect returns nil if anything that direct writes need is missing. It waits for no device.
func openDirect(fd int, name string, kept int64) *direct {
	own, err := unix.Open(fmt.Sprint("/proc/self/fd/", fd), unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	d := &direct{fd: own, name: name, end: -1, kept: kept}
	if err = lock(own, unix.LOCK_EX|unix.LOCK_NB); err == nil {
		d.ring, err = raw.NewRing(int(2*kept + directBytes))
	}
	if err != nil {
		d.close()
		return nil
	}
	return d
}

// awaitDirect returns once no direct write to a file is under way. Such a write can outlive its process, and would overwrite what the next
// one has written. It keeps its descriptor's lock until it ends. Where there are no locks, there are no direct writes either.
func awaitDirect(fd int) { _ = errors.Join(lock(fd, unix.LOCK_EX), lock(fd, unix.LOCK_UN)) }

func lock(fd, how int) error {
	for {
		if err := unix.Flock(fd, how); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// resume lets an append at end be direct. Last is what the file's last block holds up to there.
func (d *direct) resume(last []byte, end int64) {
	// This turns the buffer back into zeros, and gives back what memory it took.
	if d.forget(); unix.Madvise(d.ring.Buffer, unix.MADV_DONTNEED) == nil {
		d.base, d.end = end-int64(copy(d.ring.Buffer, last)), end
	}
}

// forget comes before any other change to the file.
func (d *direct) forget() { d.end, d.uncached = -1, false }

// span is the length of the blocks that an append touches.
func span(offset int64, length int) int {
	return (int(offset%block) + length + block - 1) / block * block
}

// begin starts an append, with reserve zeros after it, or reports false and starts nothing.
func (d *direct) begin(p []byte, offset int64, reserve int) bool {
	if d.length, d.span = len(p), span(offset, len(p)+reserve); offset != d.end || d.span > directBytes {
		return false
	}
	copy(d.ring.Buffer[offset-d.base:], p)
	first := offset - offset%block
	return d.ring.Write(d.fd, d.ring.Buffer[first-d.base:][:d.span], first) == nil
}

// finish takes the outcome of an append that the ring has ended. With no error, it is durable.
func (d *direct) finish() error {
	switch written, err := d.ring.Result(); {
	case written == d.span:
		d.end, d.uncached = d.end+int64(d.length), true
		d.slide()
		return nil
	case isAny(err, unix.EINVAL, unix.EOPNOTSUPP):
		return errNotDirect
	case err == nil, isAny(err, unix.EAGAIN, unix.EINTR, unix.ECANCELED, unix.EFAULT, unix.ENOMEM, unix.EFBIG, unix.EPERM):
		return errCutShort // The kernel also cancels the write of a thread that ends.
	default:
		d.forget()
		return fileSyncError(&fs.PathError{Op: "write", Path: d.name, Err: err}) // the write was a sync too
	}
}

// slide makes room for the next append. What is kept moves to the front of the buffer, and the rest is zeros again.
func (d *direct) slide() {
	last := d.end - d.end%block
	if last-d.base <= 2*d.kept {
		return
	}
	held := d.ring.Buffer[:d.end-d.base]
	clear(held[copy(held, held[last-d.kept-d.base:]):])
	d.base = last - d.kept
}

// plainly returns what a plain append is to write, and where. After a direct one it writes the last
// block from its start, and so depends on nothing that the page cache may have kept of that.
func (d *direct) plainly(p []byte, offset int64) ([]byte, int64) {
	defer d.forget()
	if offset != d.end || !d.uncached {
		return p, offset
	}
	first := offset - offset%block
	return slices.Concat(d.ring.Buffer[first-d.base:offset-d.base], p), first
}

// close needs any append to have ended.
func (d *direct) close() {
	if d.ring != nil {
		d.ring.Close()
	}
	_ = unix.Close(d.fd) // Nothing is buffered in it.
}
