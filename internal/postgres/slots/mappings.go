package slots

import (
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// Mappings are the files by which decoding follows catalog rows that VACUUM FULL has moved. Replay makes them, but a standby with no slot
// of its own removes them at any restartpoint, even one that replay is still writing. So they are made again from the log when they are needed.
type Mappings struct {
	home *server.Home
	dir  string
}

// InServer names the server's own files that decoding from a position may need.
func (m Mappings) InServer(from wal.LSN) (names []string, err error) {
	files, err := fs.ReadDir(m.home.FS(), m.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if server.MappingAt(file.Name()) < from {
			continue
		}
		// An empty file is not in the WAL yet, and may never be.
		if info, err := file.Info(); err == nil && info.Size() > 0 {
			names = append(names, file.Name())
		}
	}
	return names, err
}

// Records returns some whole records that follow a boundary in the log, or wal.ErrInvalid if the replica has no sound copy of the first.
type Records func(after wal.LSN) ([]byte, error)

// remade has every file of a rewrite that began at or after from. The WAL before that was not needed, or could not be read through.
type remade struct {
	from  wal.LSN
	files wal.Mappings
}

// remake gives a stopped server the files for the oldest of some positions from which the WAL can be read to its end.
// No less will do, since a change can need a file from any later record.
func (m Mappings) remake(v View, positions []wal.LSN, read Records, step func()) (remade, error) {
	var at wal.LSN
	for _, from := range slices.Sorted(slices.Values(positions)) {
		if from < at {
			continue // it would meet the same damage
		}
		files := wal.Mappings{}
		for at = from; at < v.End; step() {
			records, err := read(at)
			if errors.Is(err, wal.ErrInvalid) {
				break
			} else if err != nil {
				return remade{}, err
			}
			files.Add(v.Log.Size, records, at)
			at += wal.LSN(len(records))
		}
		if at >= v.End {
			return remade{from: from, files: files}, m.put(files, step)
		}
	}
	return remade{from: math.MaxUint64}, nil
}

func (m Mappings) put(files wal.Mappings, step func()) error {
	for name, content := range files {
		if err := m.home.Put(filepath.Join(m.dir, name), content); err != nil {
			return err
		}
		step()
	}
	return nil
}
