package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cellmend/internal/postgres/wal"
)

// ErrConflict means that the archive has another file under the same name.
var ErrConflict = errors.New("the archive has a different file of that name")

// Store puts a file in an archive's folder, and returns once it is on disk there. The file gets its name only
// when it is whole, so a crash leaves at most a draft. Any number of machines may store the same file at once.
//
// A file that is there already is accepted if it is the same, and replaced if it is only a beginning of this one,
// as a plain cp leaves when its machine dies. Any other is left alone, and gives ErrConflict.
func Store(folder, name string, content []byte) error {
	path := filepath.Join(folder, name)
	found, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		// Unlike a rename, a link fails if another machine has stored the file meanwhile.
		if err = publish(path, content, link); errors.Is(err, fs.ErrExist) {
			return Store(folder, name, content)
		}
	case err != nil:
	case bytes.Equal(found, content):
		err = wal.SyncPath(path)
	case isBeginning(found, content):
		err = publish(path, content, os.Rename)
	default:
		err = fmt.Errorf("%w: compare %s with the server's, and give each cluster a folder of its own", ErrConflict, path)
	}
	if err != nil {
		return err
	}
	return wal.SyncPath(folder)
}

// isBeginning allows for a file system that lost power, and kept a file's length but not its last blocks.
func isBeginning(found, whole []byte) bool {
	return len(found) <= len(whole) && bytes.HasPrefix(whole, wal.TrimZeros(found))
}

// publish writes a synced draft beside path, and has name give it that path.
func publish(path string, content []byte, name func(draft, path string) error) error {
	draft := filepath.Join(filepath.Dir(path), "draft-"+rand.Text())
	file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(draft)
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return name(draft, path)
}

// link falls back on a rename where the file system has no hard links, as with SMB. Whoever else stores that name has the same bytes.
func link(draft, path string) error {
	err := os.Link(draft, path)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) {
		return os.Rename(draft, path)
	}
	if _, dangling := os.Stat(path); errors.Is(err, fs.ErrExist) && dangling != nil {
		return fmt.Errorf("%w: %s leads nowhere", ErrConflict, path)
	}
	return err
}
