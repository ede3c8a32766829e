package slots

import (
	"errors"
	"io/fs"
	"path/filepath"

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

// remake gives a stopped server every file of a rewrite that the log has after a position, and returns them.
// It returns nil if the log can't be read to its end, since a change can need a file from any later record.
func (m Mappings) remake(v View, from wal.LSN, step func()) (wal.Mappings, error) {
	files, at := wal.Mappings{}, from
	end, err := v.Log.Walk(from, func(records []byte) error {
		files.Add(v.Log.Size, records, at)
		at += wal.LSN(len(records))
		step()
		return nil
	})
	if err != nil || end < v.End {
		return nil, err
	}
	for name, content := range files {
		if err := m.home.Put(filepath.Join(m.dir, name), content); err != nil {
			return nil, err
		}
		step()
	}
	return files, nil
}
