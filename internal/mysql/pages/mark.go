package pages

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"cellmend/internal/mysql/server"
)

// identity tells a file from a copy of it. A number alone would not, since that of a deleted file is soon given again.
type identity struct {
	Inode uint64 `json:"inode"`
	Born  int64  `json:"born"`
}

func identify(file *os.File) (identity, error) {
	var stat unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return identity{stat.Ino, stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)}, err
}

// mark is what a file is known to have on disk.
type mark struct {
	Space  uint32   `json:"space"`
	File   identity `json:"file"`
	Sealed bool     `json:"sealed"`
	// Pages and Modified are as it was last read.
	Pages    int64 `json:"pages"`
	Modified int64 `json:"modified"`
	// A record that has no list of changes gives the newest page that was seen, and its position in the redo log.
	Page   uint32 `json:"page,omitempty"`
	Change uint64 `json:"change,omitempty"`
}

func damage(name, what string) error { return fmt.Errorf("%w: %s %s", server.ErrDamaged, name, what) }

// check returns fs.ErrNotExist if the file holds another tablespace. The server knows whether that is right.
func (m mark) check(name string, t *tablespace) error {
	switch {
	case m.File == t.identity && m.overwritten(name, t):
		return damage(name, "has been overwritten")
	case t.id != m.Space:
		return fs.ErrNotExist
	case m.File != (identity{}) && m.File != t.identity:
		return damage(name, "has been replaced by a copy")
	}
	return nil
}

// overwritten is for a file that has the mark's identity.
func (m mark) overwritten(name string, t *tablespace) bool {
	switch whole, unknown := sealed(t.File); {
	case !m.Sealed || unknown != nil:
		return false
	case whole:
		return t.id != m.Space
	}
	// A new file can have the identity of one that was deleted in the same tick of the clock. A table's then has a higher id.
	return t.id == m.Space || filepath.Ext(name) == ".ibd" && t.id != 0 && t.id < m.Space
}

// rewritten reports whether the mark's file has been modified since it was last read, and has not grown.
// The server may lengthen a file before any of its journals says so.
func (m mark) rewritten(t *tablespace) bool {
	return m.File == t.identity && m.Space == t.id && t.info.ModTime().UnixNano() != m.Modified && t.pages <= m.Pages
}
