package server

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// SharedDatabase stands for the catalogs in global/, which belong to no one database.
const SharedDatabase = 0

// Removals notes the relations' files that leave a data directory. Replay makes a missing file anew, with only the
// pages that it has been sent since, so a later look would find nothing wrong. It is not for concurrent use.
type Removals struct {
	home     *Home
	data     string
	events   int
	database map[int]uint32
}

// WatchRemovals takes one inotify instance.
func (h *Home) WatchRemovals(data string) (*Removals, error) {
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	r := &Removals{home: h, data: data, events: events, database: map[int]uint32{}}
	r.watchAll()
	return r, nil
}

func (r *Removals) watchAll() {
	dirs := map[string]uint32{"global": SharedDatabase}
	entries, _ := fs.ReadDir(r.home.FS(), filepath.Join(r.data, "base")) // CheckFiles reports it
	for _, entry := range entries {
		if oid, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			dirs[filepath.Join("base", entry.Name())] = uint32(oid)
		}
	}
	for dir, oid := range dirs {
		// The same directory gets the same watch, and one that has gone needs none.
		if watch, err := unix.InotifyAddWatch(r.events, r.home.Path(filepath.Join(r.data, dir)), unix.IN_DELETE|unix.IN_MOVED_FROM|unix.IN_DONT_FOLLOW); err == nil {
			r.database[watch] = oid
		}
	}
}

// Take adds to removed, by database, the file numbers that have lost a segment since the last call. The server
// removes many itself. It reports false if the kernel dropped some.
func (r *Removals) Take(removed map[uint32][]uint32) (complete bool) {
	defer r.watchAll()
	complete = true
	for buffer := make([]byte, 16<<10); ; {
		n, err := unix.Read(r.events, buffer)
		if err != nil {
			return complete && errors.Is(err, unix.EAGAIN)
		}
		for rest, native := buffer[:n], binary.NativeEndian; len(rest) >= unix.SizeofInotifyEvent; {
			watch, mask, end := int(int32(native.Uint32(rest))), native.Uint32(rest[4:]), unix.SizeofInotifyEvent+int(native.Uint32(rest[12:]))
			name, _, _ := strings.Cut(strings.TrimRight(string(rest[unix.SizeofInotifyEvent:end]), "\x00"), ".")
			if file, err := strconv.ParseUint(name, 10, 32); err == nil {
				removed[r.database[watch]] = append(removed[r.database[watch]], uint32(file))
			}
			if mask&unix.IN_IGNORED != 0 {
				// A whole directory has gone, which shows by itself. Replay removes one before it makes that database again.
				delete(removed, r.database[watch])
				delete(r.database, watch)
			}
			complete, rest = complete && mask&unix.IN_Q_OVERFLOW == 0, rest[end:]
		}
	}
}

// Close ends the watch.
func (r *Removals) Close() { _ = unix.Close(r.events) }
