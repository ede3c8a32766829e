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

	"cellmend/internal/mysql/redo"
)

// journals are a stopped server's redo log and doublewrite files. The server puts each page in a doublewrite file before it writes it in
// place, and its checkpoint passes the page only afterwards. So they show which files it may have written as its last act.
type journals struct {
	data        string
	doublewrite []string
	checkpoint  uint64
	// newest is the one that was written last, or nil.
	newest fs.FileInfo
	booted time.Time
}

func findJournals(data string, checkpoint uint64, booted time.Time) journals {
	j := journals{data: data, doublewrite: glob(data, "#ib_*.dblwr"), checkpoint: checkpoint, booted: booted}
	for _, name := range slices.Concat(glob(data, redo.Dir+"/#ib_redo*[0-9]"), j.doublewrite) {
		if info, err := os.Stat(filepath.Join(data, name)); err == nil && (j.newest == nil || info.ModTime().After(j.newest.ModTime())) {
			j.newest = info
		}
	}
	return j
}

// check finds a file that something else has written since the server ended.
func (j journals) check(name string, m mark, t *tablespace) error {
	if !m.rewritten(t) || !j.precede(t.info) || j.mayHavePageFor(t) || j.endedCleanlyWith(t) {
		return nil
	}
	return damage(name, "has been written since the server stopped")
}

// endedCleanlyWith reports whether a file is the system tablespace as a clean shutdown left it. The server's last act is then to
// write its final checkpoint into that file's first page, and no journal has that write. An earlier copy has an earlier checkpoint.
func (j journals) endedCleanlyWith(t *tablespace) bool {
	const systemSpace, flushedAt = 0, 26
	var flushed [8]byte
	_, err := t.ReadAt(flushed[:], flushedAt)
	return t.id == systemSpace && err == nil && binary.BigEndian.Uint64(flushed[:]) == j.checkpoint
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
	return changed.After(j.newest.ModTime()) && changed.After(j.booted)
}

// Booted returns when the machine was started.
func Booted() time.Time {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // It fails only for a bad address.
	return time.Now().Add(-time.Duration(machine.Uptime) * time.Second)
}

func changeTime(file fs.FileInfo) time.Time {
	return time.Unix(file.Sys().(*syscall.Stat_t).Ctim.Unix())
}

// mayHavePageFor is also true of journals that can't be read, about which the server has more to say.
func (j journals) mayHavePageFor(t *tablespace) bool {
	const smallestPage, longestFlush = 4096, 5 * time.Second
	// A checkpoint is synced without its file's time. So a disk that was cut off may have one that is past the last flush, though no time shows it.
	after := j.checkpoint
	if changeTime(t.info).Sub(j.newest.ModTime()) < longestFlush {
		after = 0
	}
	var err error
	for _, name := range j.doublewrite {
		content, failed := os.ReadFile(filepath.Join(j.data, name))
		err = errors.Join(err, failed)
		for page := range slices.Chunk(content[:len(content)/smallestPage*smallestPage], smallestPage) {
			if binary.BigEndian.Uint32(page[spaceAt:]) == t.id && binary.BigEndian.Uint64(page[changeAt:]) > after {
				return true
			}
		}
	}
	return err != nil
}
