package disk

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"cellmend/internal/sched"
)

// Memory is a simulated disk. It outlives the processes that mount it, and a
// power loss keeps only what was synced. Directories exist implicitly.
type Memory struct {
	// SyncTime is about how long a sync takes. Other calls take no time.
	SyncTime time.Duration
	// Full makes any write that would grow a file fail.
	Full bool
	// Room is how far a file may still grow while Full is set.
	Room int
	// Queue is how many requests of other programs the device seems to hold.
	Queue int

	names, syncedNames map[string]*inode
	waited             time.Duration
	waitedAt           time.Time
	stamped            uint64
	stalled            bool
	unstalled          sched.Signal
	// flags has the process that raised each directory's.
	flags map[string]sched.Scheduler
}

type inode struct {
	data, synced []byte
	// data and synced agree outside [dirtyFrom, dirtyTo), apart from their lengths.
	dirtyFrom, dirtyTo int
	// number is given at its first stamp.
	number  uint64
	changes int64
}

// NewMemory returns an empty disk.
func NewMemory() *Memory {
	return &Memory{SyncTime: 200 * time.Microsecond, names: map[string]*inode{}, syncedNames: map[string]*inode{}, flags: map[string]sched.Scheduler{}}
}

// Mount returns the disk as one process sees it.
func (m *Memory) Mount(s sched.Scheduler) FS { return memoryFS{m, s} }

// Stall makes writes and syncs block until it is called with false.
func (m *Memory) Stall(stalled bool) {
	m.stalled = stalled
	m.unstalled.Broadcast()
}

// PowerLoss drops whatever was not synced. With a source of randomness, each
// file may also keep the first part of its unsynced writes: a torn tail.
func (m *Memory) PowerLoss(torn *rand.Rand) {
	survivors := map[string]*inode{}
	for _, path := range slices.Sorted(maps.Keys(m.syncedNames)) {
		n := m.syncedNames[path]
		kept := &inode{data: slices.Clone(n.synced)}
		if to := min(n.dirtyTo, len(n.data)); torn != nil && n.dirtyFrom < to && torn.IntN(2) == 0 {
			kept.write(n.data[n.dirtyFrom:n.dirtyFrom+torn.IntN(to-n.dirtyFrom+1)], n.dirtyFrom)
		}
		survivors[path] = syncedInode(kept.data)
	}
	m.names, m.syncedNames = survivors, maps.Clone(survivors)
}

// Clone returns an image of what is on the disk now, synced or not.
func (m *Memory) Clone() *Memory {
	image := NewMemory()
	image.Replace(m)
	return image
}

// Replace swaps the disk's content for a copy of an image's. Open files keep
// the old content, as deleted files do. Replace(NewMemory()) empties it.
func (m *Memory) Replace(image *Memory) {
	names := map[string]*inode{}
	for path, n := range image.names {
		names[path] = syncedInode(slices.Clone(n.data))
	}
	m.names, m.syncedNames = names, maps.Clone(names)
}

// Paths lists every file, sorted.
func (m *Memory) Paths() []string { return slices.Sorted(maps.Keys(m.names)) }

// Edit changes a file's bytes in place, durably, as corruption does.
func (m *Memory) Edit(path string, edit func(content []byte) []byte) {
	n := m.names[path]
	*n = *syncedInode(edit(n.data))
}

func syncedInode(data []byte) *inode { return &inode{data: data, synced: slices.Clone(data)} }

func resize(b []byte, size int) []byte {
	if size <= len(b) {
		return b[:size]
	}
	return append(b, make([]byte, size-len(b))...)
}

func (n *inode) touch(from, to int) {
	n.changes++
	if n.dirtyFrom == n.dirtyTo {
		n.dirtyFrom, n.dirtyTo = from, to
	}
	n.dirtyFrom, n.dirtyTo = min(n.dirtyFrom, from), max(n.dirtyTo, to)
}

func (n *inode) write(p []byte, offset int) {
	n.data = resize(n.data, max(len(n.data), offset+len(p)))
	copy(n.data[offset:], p)
	n.touch(offset, offset+len(p))
}

func (n *inode) truncate(size int) {
	n.touch(min(size, len(n.data)), max(size, len(n.data)))
	n.data = resize(n.data, size)
}

func (n *inode) sync() {
	n.synced = resize(n.synced, len(n.data))
	if to := min(n.dirtyTo, len(n.data)); n.dirtyFrom < to {
		copy(n.synced[n.dirtyFrom:], n.data[n.dirtyFrom:to])
	}
	n.dirtyFrom, n.dirtyTo = 0, 0
}

type memoryFS struct {
	disk *Memory
	s    sched.Scheduler
}

// change yields before a call that changes the disk, as a real one would.
func (m memoryFS) change(takes time.Duration) {
	m.s.Sleep(sched.Jitter(m.s, takes))
	sched.Until(m.s, &m.disk.unstalled, sched.Forever, func() bool { return !m.disk.stalled })
}

func (m memoryFS) find(path string) (*inode, error) {
	if n := m.disk.names[filepath.Clean(path)]; n != nil {
		return n, nil
	}
	return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
}

func within(path, dir string) bool {
	rest, ok := strings.CutPrefix(path, dir)
	return ok && (rest == "" || rest[0] == '/') || dir == "/" || dir == "."
}

func (m memoryFS) Open(path string) (File, error) {
	n, err := m.find(path)
	if err != nil {
		return nil, err
	}
	return &memoryFile{fs: m, inode: n}, nil
}

func (m memoryFS) OpenLog(path string) (Log, error) { return OpenPlainLog(m.s, m, path) }

func (m memoryFS) Create(path string) (File, error) {
	m.change(0)
	path = filepath.Clean(path)
	if m.disk.names[path] == nil {
		m.disk.names[path] = &inode{}
	}
	m.disk.names[path].truncate(0)
	return m.Open(path)
}

func (m memoryFS) Size(path string) (int64, error) {
	n, err := m.find(path)
	if err != nil {
		return 0, err
	}
	return int64(len(n.data)), nil
}

func (m memoryFS) Stamp(path string) (Stamp, error) {
	n, err := m.find(path)
	if err != nil {
		return Stamp{}, err
	}
	if n.number == 0 {
		m.disk.stamped++
		n.number = m.disk.stamped
	}
	return Stamp{n.number, int64(len(n.data)), n.changes}, nil
}

func (m memoryFS) Flag(dir string) (lower func(), err error) {
	m.disk.flags[dir] = m.s
	return func() {
		if m.disk.flags[dir] == m.s {
			delete(m.disk.flags, dir)
		}
	}, nil
}

func (m memoryFS) Flagged(dir string) bool {
	owner, raised := m.disk.flags[dir].(*sched.Process)
	return raised && !owner.Stopped()
}

func (m memoryFS) Waited(string) time.Duration {
	d, now := m.disk, m.s.Now()
	if !d.waitedAt.IsZero() {
		d.waited += time.Duration(d.Queue) * now.Sub(d.waitedAt)
	}
	d.waitedAt = now
	return d.waited
}

func (m memoryFS) Rename(from, to string) error {
	m.change(0)
	from, to = filepath.Clean(from), filepath.Clean(to)
	if _, err := m.find(from); !move(m.disk.names, from, to) {
		return err
	}
	// A directory has no entry of its own here, so its move is durable at once.
	if m.disk.names[to] == nil {
		move(m.disk.syncedNames, from, to)
	}
	return nil
}

func move(names map[string]*inode, from, to string) bool {
	moved := map[string]*inode{}
	for path, n := range names {
		if within(path, from) {
			moved[to+path[len(from):]] = n
			delete(names, path)
		}
	}
	maps.Copy(names, moved)
	return len(moved) > 0
}

func (m memoryFS) Remove(path string) error {
	m.change(0)
	path = filepath.Clean(path)
	maps.DeleteFunc(m.disk.names, func(p string, _ *inode) bool { return within(p, path) })
	maps.DeleteFunc(m.disk.syncedNames, func(p string, _ *inode) bool { return p != path && within(p, path) })
	return nil
}

func (m memoryFS) MkdirAll(string) error { return nil }

func (m memoryFS) List(dir string) ([]string, error) {
	dir = filepath.Clean(dir)
	var names []string
	for path := range m.disk.names {
		if rest, err := filepath.Rel(dir, path); err == nil && path != dir && within(path, dir) {
			name, _, _ := strings.Cut(rest, "/")
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (m memoryFS) SyncDir(dir string) error {
	m.change(m.disk.SyncTime)
	dir = filepath.Clean(dir)
	maps.DeleteFunc(m.disk.syncedNames, func(path string, _ *inode) bool { return filepath.Dir(path) == dir })
	for path, n := range m.disk.names {
		if filepath.Dir(path) == dir {
			m.disk.syncedNames[path] = n
		}
	}
	return nil
}

type memoryFile struct {
	fs     memoryFS
	inode  *inode
	closed bool
}

func (f *memoryFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.closed {
		return 0, fs.ErrClosed
	}
	n := copy(p, f.inode.data[min(int(offset), len(f.inode.data)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// admit yields, then says whether the file may be changed to reach that size.
func (f *memoryFile) admit(takes time.Duration, size int) error {
	f.fs.change(takes)
	switch {
	case f.closed:
		return fs.ErrClosed
	case f.fs.disk.Full && size > max(len(f.inode.data), f.fs.disk.Room):
		return syscall.ENOSPC
	}
	return nil
}

func (f *memoryFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.admit(0, int(offset)+len(p)); err != nil {
		return 0, err
	}
	f.inode.write(p, int(offset))
	return len(p), nil
}

func (f *memoryFile) Truncate(size int64) error {
	err := f.admit(0, int(size))
	if err == nil {
		f.inode.truncate(int(size))
	}
	return err
}

func (f *memoryFile) Sync() error {
	err := f.admit(f.fs.disk.SyncTime, 0)
	if err == nil {
		f.inode.sync()
	}
	return err
}

func (f *memoryFile) Size() (int64, error) { return int64(len(f.inode.data)), nil }

func (f *memoryFile) Close() error {
	f.closed = true
	return nil
}
