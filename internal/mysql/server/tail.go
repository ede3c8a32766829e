package server

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"cellmend/internal/mysql/binlog"
)

// BinlogTail is a server's own binlog from some position on.
type BinlogTail struct{ file *os.File }

// OpenTail returns one that begins with the server's next transaction. The caller must Close it.
func (p *Process) OpenTail(ctx context.Context) (*BinlogTail, error) {
	for tried := ""; ; {
		at, err := p.BinlogEnd(ctx)
		if err != nil {
			return nil, err
		}
		file, err := os.Open(filepath.Join(p.opts.Run, at.File))
		if errors.Is(err, fs.ErrNotExist) && at.File != tried {
			tried = at.File // It has just been purged.
			continue
		} else if err != nil {
			return nil, err
		}
		if _, err := file.Seek(int64(at.Offset), io.SeekStart); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return &BinlogTail{file}, nil
	}
}

// Close closes its file.
func (t *BinlogTail) Close() { _ = t.file.Close() } // It was only read.

// Each visits the whole transactions that have been written, but for those of a later file that is purged already. It may be called once.
func (t *BinlogTail) Each(visit func(binlog.GTID, []byte) error) error {
	written, err := io.ReadAll(t.file)
	if err == nil {
		err = eachTransaction(written, visit)
	}
	dir, first := filepath.Split(t.file.Name())
	names, _ := fs.Glob(os.DirFS(dir), "binlog.[0-9]*") // The pattern is sound.
	for _, name := range names {
		if err != nil || !(binlog.Position{File: first}).Before(binlog.Position{File: name}) {
			continue
		}
		if written, err = os.ReadFile(filepath.Join(dir, name)); err == nil || errors.Is(err, fs.ErrNotExist) {
			err = eachTransaction(written[min(len(written), binlog.MagicBytes):], visit)
		}
	}
	return err
}

func eachTransaction(events []byte, visit func(binlog.GTID, []byte) error) error {
	for event := range binlog.Events(events) {
		if event.Type() == binlog.Begin {
			head, err := binlog.HeadOf(event)
			if err == nil && head.Bytes <= uint64(len(events)) {
				err = visit(head.GTID, events[:head.Bytes])
			}
			if err != nil {
				return err
			}
		}
		events = events[len(event):]
	}
	return nil
}
