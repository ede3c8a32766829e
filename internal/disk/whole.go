package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
)

// A whole file holds one value of any length, which is seldom replaced. It is: checksum, magic, version, value.
const (
	wholeMagic   = 0x4c4f4857 // "WHOL"
	wholeVersion = 1
	wholeHeader  = 12
)

// WriteWhole replaces a whole file's value atomically and durably. The file has one writer, which makes one call at a time.
func WriteWhole(fsys FS, path string, value []byte) error {
	le := binary.LittleEndian
	content := append(le.AppendUint32(le.AppendUint32(make([]byte, 4), wholeMagic), wholeVersion), value...)
	le.PutUint32(content, crc32.ChecksumIEEE(content[4:]))
	file, err := replace(fsys, path, content)
	if err != nil {
		return err
	}
	return file.Close()
}

// ReadWhole returns a whole file's value, or nil if there is no file.
func ReadWhole(fsys FS, path string) ([]byte, error) {
	file, err := fsys.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	le, content := binary.LittleEndian, make([]byte, size)
	if _, err := file.ReadAt(content, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if size < wholeHeader || le.Uint32(content[4:]) != wholeMagic || le.Uint32(content) != crc32.ChecksumIEEE(content[4:]) {
		return nil, fmt.Errorf("%s: %w", path, ErrCorrupt)
	}
	if version := le.Uint32(content[8:]); version != wholeVersion {
		return nil, fmt.Errorf("%s: format version %d is unknown: this build reads version %d", path, version, wholeVersion)
	}
	return content[wholeHeader:], nil
}

// replace writes a file under another name first, so that it never exists in part. It returns the file, still open.
func replace(fsys FS, path string, content []byte) (File, error) {
	draft := path + ".new"
	file, err := fsys.Create(draft)
	if err != nil {
		return nil, err
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = fsys.Rename(draft, path)
	}
	if err == nil {
		err = fsys.SyncDir(filepath.Dir(path))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
