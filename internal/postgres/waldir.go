package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
)

// walDir is a server's pg_wal, which the engine keeps in line with the log.
type walDir struct{ home *server.Dir }

// putHistories gives the server the history files of a range of timelines. They
// need no sync, since they are checked again before each start.
func (w walDir) putHistories(l *ledger, first, last uint32) error {
	for timeline := max(first, 2); timeline <= last; timeline++ {
		name, text := filepath.Join(serverWALDir, stream.HistoryName(timeline)), l.history(timeline)
		if old, err := w.home.ReadFile(name); err == nil && bytes.Equal(old, text) {
			continue
		}
		if err := w.putUnsynced(name, text); err != nil {
			return err
		}
	}
	return nil
}

// putUnsynced puts a whole file in the place of any other, for the server.
func (w walDir) putUnsynced(name string, content []byte) error {
	draft := name + ".draft"
	if err := w.home.WriteFile(draft, content, 0o600); err != nil {
		return err
	}
	if err := w.home.Give(draft); err != nil {
		return err
	}
	return w.home.Rename(draft, name)
}

// alignTimelines leaves in pg_wal the history of just the timelines that the
// server may follow. A promotion takes the first number that has no history file.
func (w walDir) alignTimelines(v view) error {
	if v.Data != sound {
		return nil
	}
	if err := w.dropStubs(v); err != nil {
		return err
	}
	newest := v.eraAt(v.replayLimit).Timeline
	entries, err := fs.ReadDir(w.home.FS(), serverWALDir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		var timeline uint32
		if _, err := fmt.Sscanf(entry.Name(), "%08X", &timeline); err == nil && !entry.IsDir() && timeline > newest {
			if err := w.home.Remove(filepath.Join(serverWALDir, entry.Name())); err != nil {
				return err
			}
		}
	}
	return w.putHistories(v.ledger, v.eraAt(v.log.Start()).Timeline, newest)
}

// dropStubs removes from pg_wal each timeline's first segment that stops short of
// where that timeline begins. A WAL receiver that is killed leaves one, and a
// server would prefer it to the older timelines' whole ones, and never get past it.
func (w walDir) dropStubs(v view) error {
	for _, era := range v.opened()[1:] {
		files := wal.Files{Dir: w.home.Path(serverWALDir), Size: v.SegmentSize, Timeline: era.Timeline}
		if era.Begin == v.SegmentSize.Floor(era.Begin) {
			continue
		}
		whole, err := files.HasPage(era.Begin - 1)
		if err == nil && !whole {
			err = w.home.RemoveAll(filepath.Join(serverWALDir, files.Name(era.Begin)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dropUnfinished erases the head of a record that the server began at end. If the part that it wrote
// stops at a segment's end, it would ask only for the rest, and replay nothing while it waited for that.
func (w walDir) dropUnfinished(written wal.Files, end wal.LSN) error {
	head, err := written.Read(end, end+wal.PageSize-end%wal.PageSize)
	if err != nil || len(wal.TrimZeros(head)) == 0 {
		return err
	}
	file, err := w.home.OpenFile(filepath.Join(serverWALDir, written.Name(end)), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, len(head)), int64(end-written.Size.Floor(end)))
	return errors.Join(err, file.Sync(), file.Close())
}

// complete durably makes a stopped server's WAL have some records, which begin at an address.
func (w walDir) complete(written wal.Files, records []byte, at wal.LSN) error {
	for len(records) > 0 {
		offset := at - written.Size.Floor(at)
		piece := records[:min(wal.LSN(len(records)), wal.LSN(written.Size)-offset)]
		has, err := written.Read(at, at+wal.LSN(len(piece)))
		if err == nil && !bytes.Equal(has, piece) {
			err = w.overwrite(written, piece, at)
		}
		if err != nil {
			return err
		}
		records, at = records[len(piece):], at+wal.LSN(len(piece))
	}
	return nil
}

// overwrite writes within one segment, and makes that if the piece begins it.
func (w walDir) overwrite(written wal.Files, piece []byte, at wal.LSN) error {
	name, offset := filepath.Join(serverWALDir, written.Name(at)), at-written.Size.Floor(at)
	file, err := w.home.OpenFile(name, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) && offset == 0 {
		content := make([]byte, written.Size)
		copy(content, piece)
		return w.home.Put(name, content)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(piece, int64(offset))
	return errors.Join(err, file.Sync(), file.Close())
}
