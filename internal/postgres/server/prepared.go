package server

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"
)

const preparedDir = "pg_twophase"

// PreparedFile is the file of one prepared transaction.
type PreparedFile struct {
	ID uint32
	// Torn says that it is not as long as its header says, so that no server starts on it.
	Torn bool
	path string
}

// PreparedFiles lists those of a stopped server's data.
func (d *Dir) PreparedFiles(data string) (files []PreparedFile, err error) {
	const lengthAt = 4 // in TwoPhaseFileHeader
	dir := filepath.Join(data, preparedDir)
	entries, err := fs.ReadDir(d.FS(), dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		// From version 17 on a name begins with the epoch.
		id, malformed := strconv.ParseUint(entry.Name(), 16, 64)
		if malformed != nil {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		content, err := d.ReadFile(path)
		if err != nil {
			return nil, err
		}
		torn := len(content) < lengthAt+4 || int(binary.LittleEndian.Uint32(content[lengthAt:])) != len(content)
		files = append(files, PreparedFile{ID: uint32(id), Torn: torn, path: path})
	}
	return files, nil
}

// DropPrepared removes such a file for good.
func (d *Dir) DropPrepared(file PreparedFile) error {
	return errors.Join(d.Remove(file.path), d.Sync(filepath.Dir(file.path)))
}
