package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"cellmend/internal/mysql/binlog"
)

// BinlogTail is a server's own binlog from some position on.
type BinlogTail struct {
	file   *os.File
	offset int64
}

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
		return &BinlogTail{file, int64(at.Offset)}, nil
	}
}

// Close closes its file.
func (t *BinlogTail) Close() { _ = t.file.Close() } // It was only read.

// Each visits the whole transactions that have been written, but for those of a later file that is purged already. It may be called once.
func (t *BinlogTail) Each(visit func(*binlog.Transaction) error) error {
	err := eachTransaction(t.file, t.offset, visit)
	dir, first := filepath.Split(t.file.Name())
	names, _ := fs.Glob(os.DirFS(dir), "binlog.[0-9]*") // The pattern is sound.
	for _, name := range names {
		if err != nil || !(binlog.Position{File: first}).Before(binlog.Position{File: name}) {
			continue
		}
		file, unopened := os.Open(filepath.Join(dir, name))
		if unopened == nil {
			err = errors.Join(eachTransaction(file, binlog.MagicBytes, visit), file.Close())
		} else if !errors.Is(unopened, fs.ErrNotExist) {
			err = unopened
		}
	}
	return err
}

var errBinlog = errors.New("the server's binlog is not sound")

func eachTransaction(file *os.File, offset int64, visit func(*binlog.Transaction) error) error {
	info, err := file.Stat()
	for start := make([]byte, 1<<10); err == nil; {
		n, unread := file.ReadAt(start, offset)
		if unread != nil && !errors.Is(unread, io.EOF) {
			return unread
		}
		length, isTransaction := binlog.LengthOf(start[:n])
		if length == 0 || offset+length > info.Size() {
			return nil
		}
		if isTransaction {
			var t *binlog.Transaction
			if t, err = binlog.OpenAt(io.NewSectionReader(file, offset, length), errBinlog); err == nil {
				err = visit(t)
				err = cmp.Or(t.Err(), err)
			}
		}
		offset += length
	}
	return err
}

// OpenTransaction returns the one of some length that ends at a position in the server's binlog. It can be read until done is called.
func (p *Process) OpenTransaction(end binlog.Position, length uint64) (_ *binlog.Transaction, done func(), _ error) {
	file, err := os.Open(filepath.Join(p.opts.Run, filepath.Base(end.File)))
	if err != nil {
		return nil, nil, err
	}
	t, err := binlog.OpenAt(io.NewSectionReader(file, int64(end.Offset-length), int64(length)), errBinlog)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return t, func() { _ = file.Close() }, nil // It was only read.
}
