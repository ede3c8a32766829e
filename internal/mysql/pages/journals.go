package pages

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// journals are a stopped server's redo log and doublewrite files. The server puts each page in a doublewrite file before it writes it in
// place, and its checkpoint passes the page only afterwards. So they show which files it may have written as its last act.
type journals struct {
	data              string
	redo, doublewrite []string
	// newest is the one that was written last, or nil.
	newest fs.FileInfo
}

func findJournals(data string) journals {
	j := journals{data: data, redo: glob(data, "#innodb_redo/#ib_redo*[0-9]"), doublewrite: glob(data, "#ib_*.dblwr")}
	for _, name := range slices.Concat(j.redo, j.doublewrite) {
		if info, err := os.Stat(filepath.Join(data, name)); err == nil && (j.newest == nil || info.ModTime().After(j.newest.ModTime())) {
			j.newest = info
		}
	}
	return j
}

// check finds a file that something else has written since the server ended.
func (j journals) check(name string, m mark, t *tablespace) error {
	// The server also lengthens files, which leaves no trace in the journals.
	if t.info.ModTime().UnixNano() == m.Modified || t.pages > m.Pages || !j.precede(t.info) || j.mayHavePageFor(t.id) {
		return nil
	}
	if j.endedCleanlyWith(t) {
		return nil
	}
	return damage(name, "has been written since the server stopped")
}

// endedCleanlyWith reports whether a file is the system tablespace as a clean shutdown left it. The server's last act is then to
// write its final checkpoint into that file's first page, and no journal has that write. An earlier copy has an earlier checkpoint.
func (j journals) endedCleanlyWith(t *tablespace) bool {
	const systemSpace, flushedAt = 0, 26
	var flushed [8]byte
	checkpoint, err := j.checkpoint()
	_, unread := t.ReadAt(flushed[:], flushedAt)
	return t.id == systemSpace && errors.Join(err, unread) == nil && binary.BigEndian.Uint64(flushed[:]) == checkpoint
}

// precede reports whether a file has changed since the journals last did.
func (j journals) precede(file fs.FileInfo) bool {
	if j.newest == nil || len(j.doublewrite) == 0 {
		return false
	}
	// A copy can be given any time of modification, but not of change. That also moves with a chown, as the journals' then has.
	changed := changeTime(file)
	if !changeTime(j.newest).Equal(j.newest.ModTime()) {
		changed = file.ModTime()
	}
	// A power cut may keep one file's times, and lose another's.
	var machine unix.Sysinfo_t
	return changed.After(j.newest.ModTime()) && unix.Sysinfo(&machine) == nil && time.Since(changed).Seconds() < float64(machine.Uptime)
}

func changeTime(file fs.FileInfo) time.Time {
	return time.Unix(file.Sys().(*syscall.Stat_t).Ctim.Unix())
}

// mayHavePageFor is also true of journals that can't be read, about which the server has more to say.
func (j journals) mayHavePageFor(space uint32) bool {
	const smallestPage = 4096
	checkpoint, err := j.checkpoint()
	for _, name := range j.doublewrite {
		content, failed := os.ReadFile(filepath.Join(j.data, name))
		err = errors.Join(err, failed)
		for page := range slices.Chunk(content[:len(content)/smallestPage*smallestPage], smallestPage) {
			if binary.BigEndian.Uint32(page[spaceAt:]) == space && binary.BigEndian.Uint64(page[changeAt:]) > checkpoint {
				return true
			}
		}
	}
	return err != nil
}

func (j journals) checkpoint() (latest uint64, err error) {
	// Each file of the redo log has two places for one, which are used in turn.
	const firstAt, secondAt = 512 + 8, 3*512 + 8
	for _, name := range j.redo {
		file, err := os.Open(filepath.Join(j.data, name))
		if err != nil {
			return 0, err
		}
		var header [secondAt + 8]byte
		_, err = file.ReadAt(header[:], 0)
		if err = errors.Join(err, file.Close()); err != nil {
			return 0, err
		}
		latest = max(latest, binary.BigEndian.Uint64(header[firstAt:]), binary.BigEndian.Uint64(header[secondAt:]))
	}
	return latest, nil
}
