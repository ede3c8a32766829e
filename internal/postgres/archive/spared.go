package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"cellmend/internal/archivecmd"
)

// completeSpared is complete for a command that runs only because it did under version 0.3. Its folder is not known, and it may do more than copy.
// So half a copy is completed in any folder that it names, and whether the file is archived is left for the command to say.
func (a *Archive) completeSpared(ctx context.Context, method archivecmd.Method, name string, read func() ([]byte, error)) error {
	content, err := read()
	if err != nil {
		return err
	}
	segmentBytes := int64(a.replica.Log().Size)
	return a.inFolder(ctx, func() (err error) {
		for _, folder := range method.NamedFolders() {
			if hasHalf(folder, name, content, segmentBytes) {
				a.log.Warn("the WAL archive has only the beginning of a file, which is completed", "file", filepath.Join(folder, name))
				err = errors.Join(err, Store(folder, name, content))
			}
		}
		return err
	})
}

// hasHalf knows half a copy by its bytes. An empty file may as well be the beginning of a compressed one, so it counts only among plain segments.
func hasHalf(folder, name string, content []byte, segmentBytes int64) bool {
	path := filepath.Join(folder, name)
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	if info.Size() > 0 {
		found, _ := compare(path, content) // one that can't be read is different
		return found == beginning
	}
	segments, _ := fs.Glob(os.DirFS(folder), strings.Repeat("[0-9A-F]", 24)) // the pattern is sound
	return slices.ContainsFunc(segments, func(segment string) bool {
		other, err := os.Stat(filepath.Join(folder, segment))
		return err == nil && other.Size() == segmentBytes
	})
}
