package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// These functions are for an engine whose files a server of its own writes. They use the machine's disks directly, and need no turn.

// SyncPath puts a file, or the names in a directory, on disk.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(fileSyncError(file.Sync()), file.Close())
}

// SyncTree puts a whole directory on disk.
func SyncTree(dir string) error {
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return SyncPath(path)
	})
}

// ReplaceDir durably puts one directory in another's place in one step, and then deletes what was there.
func ReplaceDir(from, to string) error {
	err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_EXCHANGE)
	if errors.Is(err, fs.ErrNotExist) {
		err = os.Rename(from, to)
	}
	if err == nil {
		err = SyncPath(filepath.Dir(to))
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(from)
}

// FreeSpace returns how many bytes an ordinary user may still write under dir.
func FreeSpace(dir string) (uint64, error) {
	var stats unix.Statfs_t
	err := unix.Statfs(dir, &stats)
	return stats.Bavail * uint64(stats.Bsize), err
}
