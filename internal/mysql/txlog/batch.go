package txlog

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"cellmend/internal/mysql/binlog"
)

// Batch is the frames of some short entries, or that of one long entry.
type Batch struct {
	frames []byte
	long   *Long
}

// Frames reads them as they are stored.
func (b Batch) Frames() *io.SectionReader {
	if b.long != nil {
		return io.NewSectionReader(b.long, 0, b.long.Size)
	}
	return io.NewSectionReader(bytes.NewReader(b.frames), 0, int64(len(b.frames)))
}

// IsLong reports whether Frames reads from the log, which must then not be trimmed meanwhile.
func (b Batch) IsLong() bool { return b.long != nil }

// Visitor is given a transaction, and the index of its entry.
type Visitor func(index uint64, t *binlog.Transaction) error

// Transactions visits those of the entries that are not markers. It fails if any pass over one has ended early.
func (b Batch) Transactions(visit Visitor) error {
	checked := func(index uint64, t *binlog.Transaction, err error) error {
		if err != nil {
			return err
		}
		err = visit(index, t)
		return cmp.Or(t.Err(), err)
	}
	if b.long != nil {
		t, err := b.long.Transaction()
		return checked(b.long.Index, t, err)
	}
	for entry := range Entries(b.frames) {
		if len(entry.Transaction) == 0 {
			continue
		}
		t, err := binlog.Open(entry.Transaction)
		if err = checked(entry.Index, t, err); err != nil {
			return err
		}
	}
	return nil
}

// Each visits all the entries after one index and up to another, about BatchBytes at a time.
func (l *Log) Each(after, upTo uint64, visit func(Batch) error) error {
	for history := l.State().History; after < upTo; {
		var b Batch
		var last Entry
		var err error
		if b.long, err = l.Long(after); b.long != nil {
			last.Position = b.long.Position
		} else if err == nil {
			b.frames, last, err = l.Read(after, upTo, BatchBytes)
		}
		if err == nil && (last.Index <= after || last.Position != history.PositionAt(last.Index)) {
			err = errCut
		}
		if err == nil {
			err = visit(b)
		}
		if err != nil {
			return err
		}
		after = last.Index
	}
	return nil
}

// Transactions visits those after one index and up to another.
func (l *Log) Transactions(after, upTo uint64, visit Visitor) error {
	return l.Each(after, upTo, func(b Batch) error { return b.Transactions(visit) })
}

// TransactionAt returns the one at an index.
func (l *Log) TransactionAt(index uint64) (found *binlog.Transaction, err error) {
	err = l.Transactions(index-1, index, func(_ uint64, t *binlog.Transaction) error { found = t; return nil })
	if err == nil && found == nil {
		err = fmt.Errorf("the entry at %d is a marker", index)
	}
	return found, err
}
