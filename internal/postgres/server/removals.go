package server

import (
	"encoding/binary"
	"errors"
	"maps"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"cellmend/internal/postgres/wal"
)

// Removals notes the files that leave a data directory. Replay makes a missing file anew, with only the
// pages that it has been sent since, so a later look would find nothing wrong. It is not for concurrent use.
type Removals struct {
	root   string
	events int
	dirs   map[int]string
}

// WatchRemovals takes one inotify instance.
func (h *Home) WatchRemovals(data string) (*Removals, error) {
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	r := &Removals{root: h.Path(data), events: events, dirs: map[int]string{}}
	r.watchAll()
	return r, nil
}

func (r *Removals) watchAll() {
	for _, dir := range fileDirs(r.root) {
		// The same directory gets the same watch, and one that has gone needs none.
		if watch, err := unix.InotifyAddWatch(r.events, filepath.Join(r.root, dir), unix.IN_DELETE|unix.IN_MOVED_FROM|unix.IN_DONT_FOLLOW); err == nil {
			r.dirs[watch] = dir
		}
	}
}

// Take adds to removed the files that have lost a segment since the last call, with that segment's name. The server
// removes many itself. It reports false if the kernel dropped some.
func (r *Removals) Take(removed map[wal.File]string) (complete bool) {
	defer r.watchAll()
	complete = true
	for buffer := make([]byte, 16<<10); ; {
		n, err := unix.Read(r.events, buffer)
		if err != nil {
			return complete && errors.Is(err, unix.EAGAIN)
		}
		for rest, native := buffer[:n], binary.NativeEndian; len(rest) >= unix.SizeofInotifyEvent; {
			watch, mask, end := int(int32(native.Uint32(rest))), native.Uint32(rest[4:]), unix.SizeofInotifyEvent+int(native.Uint32(rest[12:]))
			name := r.dirs[watch] + "/" + strings.TrimRight(string(rest[unix.SizeofInotifyEvent:end]), "\x00")
			if file, ok := ParseFile(name); ok {
				removed[file] = name
			}
			if mask&unix.IN_IGNORED != 0 {
				// A whole directory has gone, which shows by itself. Replay removes one before it makes that database again.
				maps.DeleteFunc(removed, func(_ wal.File, name string) bool { return filepath.Dir(name) == r.dirs[watch] })
				delete(r.dirs, watch)
			}
			complete, rest = complete && mask&unix.IN_Q_OVERFLOW == 0, rest[end:]
		}
	}
}

// Close ends the watch.
func (r *Removals) Close() { _ = unix.Close(r.events) }
