package parcel

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// Files is the content of a folder, by relative path.
type Files map[string][]byte

// ReadFiles reads a folder. It leaves out the folders NAME.d, in which each part keeps what it learns while it runs.
func ReadFiles(dir string) (Files, error) {
	files, root := Files{}, os.DirFS(dir)
	return files, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case !entry.IsDir():
			files[name], err = fs.ReadFile(root, name)
		case strings.HasSuffix(name, ".d"):
			err = fs.SkipDir
		}
		return err
	})
}

// Write makes ReadFiles return these files and no others.
func (f Files) Write(dir string) error {
	old, err := ReadFiles(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for name, data := range f {
		if !filepath.IsLocal(name) {
			return fmt.Errorf("%.200q is outside its folder", name)
		}
		if err := WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			return err
		}
	}
	for name := range old {
		if _, wanted := f[name]; !wanted {
			if err := os.Remove(filepath.Join(dir, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// WriteFile replaces a file in one step that outlasts a power cut, unless the file has that content already.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, data) {
		return nil
	}
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, data, mode, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
