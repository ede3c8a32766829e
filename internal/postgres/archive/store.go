package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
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
	found, err := compare(path, content)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		// Unlike a rename, a link fails if another machine has stored the file meanwhile.
		if err = publish(path, content, link); errors.Is(err, fs.ErrExist) {
			return Store(folder, name, content)
		}
	case err != nil:
	case found == same:
		err = wal.SyncPath(path)
	case found == beginning:
		err = publish(path, content, os.Rename)
	default:
		err = fmt.Errorf("%w: compare %s with the server's, and give each cluster a folder of its own", ErrConflict, path)
	}
	if err != nil {
		return err
	}
	return wal.SyncPath(folder)
}

// likeness is how a file in the archive stands to the true one.
type likeness int

const (
	different likeness = iota
	beginning
	same
)

// compare reads a file a piece at a time. A beginning may end in zeros, since a file system
// that loses power can keep a file's length and not its last blocks.
func compare(path string, whole []byte) (likeness, error) {
	file, err := os.Open(path)
	if err != nil {
		return different, err
	}
	defer file.Close()
	for found, buffer := same, make([]byte, 256<<10); ; {
		n, err := io.ReadFull(file, buffer)
		switch piece := buffer[:n]; {
		case errors.Is(err, io.EOF) && len(whole) > 0:
			return beginning, nil
		case errors.Is(err, io.EOF):
			return found, nil
		case err != nil && !errors.Is(err, io.ErrUnexpectedEOF):
			return different, err
		case n > len(whole):
			return different, nil
		case found == same && bytes.Equal(piece, whole[:n]):
		case len(wal.TrimZeros(piece)) == 0 || found == same && bytes.HasPrefix(whole, wal.TrimZeros(piece)):
			found = beginning
		default:
			return different, nil
		}
		whole = whole[n:]
	}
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
