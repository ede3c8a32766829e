package server

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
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
func (d *Dir) WatchRemovals(data string) (*Removals, error) {
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	r := &Removals{root: d.Path(data), events: events}
	r.watchAll(nil)
	return r, nil
}

// watchAll takes out of removed the files of each directory that has gone or been made anew. One that is missing shows by itself, and
// replay removes one before it makes that database again. The watches tell, since the event that says so may have been dropped.
func (r *Removals) watchAll(removed map[wal.File]string) {
	old := r.dirs
	r.dirs = map[int]string{}
	for _, dir := range fileDirs(r.root) {
		// The same directory gets the same watch, and one that has gone needs none.
		if watch, err := unix.InotifyAddWatch(r.events, filepath.Join(r.root, dir), unix.IN_DELETE|unix.IN_MOVED_FROM|unix.IN_DONT_FOLLOW); err == nil {
			r.dirs[watch] = dir
		}
	}
	for watch, dir := range old {
		if r.dirs[watch] == dir {
			continue
		}
		// A directory that is there, and that could not be listed or watched just now, excuses nothing.
		if _, err := os.Lstat(filepath.Join(r.root, dir)); !errors.Is(err, fs.ErrNotExist) && !slices.Contains(slices.Collect(maps.Values(r.dirs)), dir) {
			r.dirs[watch] = dir
		} else {
			maps.DeleteFunc(removed, func(_ wal.File, name string) bool { return filepath.Dir(name) == dir })
		}
	}
}

// Take adds to removed the files that have lost a segment since the last call, with that segment's name. The server
// removes many itself. It reports false if the kernel dropped some.
func (r *Removals) Take(removed map[wal.File]string) (complete bool) {
	defer r.watchAll(removed)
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
			complete, rest = complete && mask&unix.IN_Q_OVERFLOW == 0, rest[end:]
		}
	}
}

// Close ends the watch.
func (r *Removals) Close() { _ = unix.Close(r.events) }
