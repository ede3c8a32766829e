package pages

import (
	"errors"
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
	// Page is the newest that has been seen, and Change its position in the redo log.
	Page   int64  `json:"page"`
	Change uint64 `json:"change"`
}

func damage(name, what string) error { return fmt.Errorf("%w: %s %s", server.ErrDamaged, name, what) }

// check returns fs.ErrNotExist if the file holds another tablespace. The server knows whether that is right.
func (m mark) check(name string, t *tablespace) error {
	if whole, unknown := sealed(t.File); m.Sealed && m.File == t.identity && !whole && unknown == nil {
		// A new file can have the identity of one that was deleted in the same tick of the clock. A table's then has a higher id.
		if t.id == m.Space || filepath.Ext(name) == ".ibd" && t.id != 0 && t.id < m.Space {
			return damage(name, "has been overwritten")
		}
	}
	if t.id != m.Space {
		return fs.ErrNotExist
	}
	if m.File != (identity{}) && m.File != t.identity {
		return damage(name, "has been replaced by a copy")
	}
	// A first read may meet a write that is half done.
	first, err := t.lastChange(m.Page)
	second, again := t.lastChange(m.Page)
	if err = errors.Join(err, again); err == nil && max(first, second) < m.Change {
		return damage(name, "is older than it was")
	}
	return err
}
