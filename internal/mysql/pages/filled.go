package pages

import (
	"os"
	"path/filepath"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/mysql/home"
)

// A write that fails for want of room leaves the same signs as another program's. It changes the file's time though no journal has it,
// and ext4 then frees the blocks beyond the file's end, which breaks its seal. So around a full disk, only a file's content counts.

func filledPath(data string) string { return filepath.Join(data, "..", home.Filled) }

// NoteFullDisk says that the disk of a data directory is full. It needs no free block.
func NoteFullDisk(data string) error {
	if err := os.WriteFile(filledPath(data), nil, 0o600); err != nil {
		return err
	}
	return os.Chtimes(filledPath(data), time.Time{}, time.Now())
}

func (k *Keeper) mayHaveBeenFull() bool {
	if free, err := disk.FreeSpace(k.data); err == nil && free < home.LeastFree {
		return true
	}
	_, err := os.Stat(filledPath(k.data))
	return err == nil
}

// forgetFullDisk is called once every file has been looked at since some time, and its mark has been stored.
func (k *Keeper) forgetFullDisk(since time.Time) error {
	if info, err := os.Stat(filledPath(k.data)); err == nil && since.Sub(info.ModTime()) > time.Minute {
		return os.RemoveAll(filledPath(k.data))
	}
	return nil
}

// afterFailedWrite returns the mark as such a write may have left it.
func (m mark) afterFailedWrite(t *tablespace) mark {
	if m.File == t.identity && m.Space == t.id {
		m.Sealed, _ = sealed(t.File) // It then goes without.
		m.Modified = t.info.ModTime().UnixNano()
	}
	return m
}
