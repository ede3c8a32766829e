package pages

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A page's header has its number, its last change and its tablespace. The first page's goes on with the tablespace's flags.
const (
	numberAt, changeAt, spaceAt, flagsAt = 4, 16, 34, 54
	headerBytes                          = flagsAt + 4
)

func glob(dir, pattern string) []string {
	names, _ := fs.Glob(os.DirFS(dir), pattern) // An odd name only matches nothing.
	return names
}

// systemFile has the tablespace whose id is 0.
const systemFile = "ibdata1"

func isTablespace(name string) bool {
	kind := filepath.Ext(name)
	return slices.Contains([]string{".ibd", ".ibu"}, kind) || name == systemFile || kind == "" && strings.HasPrefix(name, "undo_0")
}

// tablespaces returns the paths, within a data directory, of the files that hold its tables and its undo logs.
func tablespaces(data string) []string {
	return slices.DeleteFunc(append(glob(data, "*"), glob(data, "*/*.ibd")...), func(name string) bool { return !isTablespace(name) })
}

// tablespace is an open file of InnoDB's. Its id is 0 until its first page has been written.
type tablespace struct {
	*os.File
	info             fs.FileInfo
	identity         identity
	id               uint32
	pageBytes, pages int64
	compressed       bool
}

func openTablespace(path string) (*tablespace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) // Without it the kernel only reads more.
	t := &tablespace{File: file}
	header, err := t.header(0)
	info, unknown := file.Stat()
	identity, unnamed := identify(file)
	t.info, t.identity = info, identity
	if err = errors.Join(err, unknown, unnamed); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// The flags give the size of a compressed page, or else of a whole one, as a power of two.
	const usualShift = 5
	flags := binary.BigEndian.Uint32(header[flagsAt:])
	t.id, t.pageBytes = binary.BigEndian.Uint32(header[spaceAt:]), 512<<cmp.Or(flags>>1&15, flags>>6&15, usualShift)
	t.pages, t.compressed = info.Size()/t.pageBytes, flags>>1&15 != 0
	return t, nil
}

func (t *tablespace) begun(name string) bool { return t.id != 0 || name == systemFile }

// header is zeros beyond the file's end.
func (t *tablespace) header(page int64) (header [headerBytes]byte, err error) {
	if _, err := t.ReadAt(header[:], page*t.pageBytes); !errors.Is(err, io.EOF) {
		return header, err
	}
	return header, nil
}

// prefetch has the disk read the headers of some pages side by side.
func (t *tablespace) prefetch(pages []uint32) {
	fd := int(t.Fd())
	for _, page := range pages {
		_ = unix.Fadvise(fd, int64(page)*t.pageBytes, headerBytes, unix.FADV_WILLNEED) // Without it they are only read in turn.
	}
}

// lastChange is 0 for a page that has never been written.
func (t *tablespace) lastChange(page int64) (uint64, error) {
	header, err := t.header(page)
	return t.changeIn(page, header[:]), err
}

func (t *tablespace) changeIn(page int64, header []byte) uint64 {
	if int64(binary.BigEndian.Uint32(header[numberAt:])) != page || binary.BigEndian.Uint32(header[spaceAt:]) != t.id {
		return 0
	}
	return binary.BigEndian.Uint64(header[changeAt:])
}
