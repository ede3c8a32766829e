package disk

import (
	"errors"
	"io/fs"
)

// Exists reports whether there is a file at path. It errs toward true.
func Exists(fsys FS, path string) bool {
	_, err := fsys.Size(path)
	return !errors.Is(err, fs.ErrNotExist)
}
