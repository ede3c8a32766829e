package host

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"cellmend/internal/disk"
)

// adoptedDir is what each engine's `adopt` makes in that engine's own directory, within a replica's data directory.
const adoptedDir = "adopted"

// findAdoption returns the path of a replica's adoptedDir, or nothing.
func findAdoption(files disk.FS, dataDir string) (string, error) {
	list := func(dir string) ([]string, error) {
		names, err := files.List(dir)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			err = nil
		}
		return names, err
	}
	homes, err := list(dataDir)
	for _, home := range homes {
		if names, err := list(filepath.Join(dataDir, home)); err != nil {
			return "", err
		} else if slices.Contains(names, adoptedDir) {
			return filepath.Join(dataDir, home, adoptedDir), nil
		}
	}
	return "", err
}
