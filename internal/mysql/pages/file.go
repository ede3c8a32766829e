package pages

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A page's header has its number, its last change and its tablespace. The first page's goes on with the tablespace's flags.
const (
	numberAt, changeAt, spaceAt, flagsAt = 4, 16, 34, 54
	headerBytes                          = flagsAt + 4
)

// tablespace is an open file of InnoDB's. Its id is 0 until its first page has been written.
type tablespace struct {
	*os.File
	id               uint32
	pageBytes, pages int64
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
	if err = errors.Join(err, unknown); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// The flags give the size of a compressed page, or else of a whole one, as a power of two.
	const usualShift = 5
	flags := binary.BigEndian.Uint32(header[flagsAt:])
	t.id, t.pageBytes = binary.BigEndian.Uint32(header[spaceAt:]), 512<<cmp.Or(flags>>1&15, flags>>6&15, usualShift)
	t.pages = info.Size() / t.pageBytes
	return t, nil
}

// header is zeros beyond the file's end.
func (t *tablespace) header(page int64) (header [headerBytes]byte, err error) {
	if _, err := t.ReadAt(header[:], page*t.pageBytes); !errors.Is(err, io.EOF) {
		return header, err
	}
	return header, nil
}

// lastChange is 0 for a page that has never been written.
func (t *tablespace) lastChange(page int64) (uint64, error) {
	header, err := t.header(page)
	if err != nil || int64(binary.BigEndian.Uint32(header[numberAt:])) != page || binary.BigEndian.Uint32(header[spaceAt:]) != t.id {
		return 0, err
	}
	return binary.BigEndian.Uint64(header[changeAt:]), nil
}
