package mysql

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/mysql/txlog"
)

// Read implements engine.Engine. A log begins with a marker beside the server's first files, so an empty one can begin only by a copy.
func (e *Engine) Read(after uint64, maxBytes int) (*api.Chunk, error) {
	var log *txlog.Log
	var end uint64
	chunk := &api.Chunk{After: after}
	if e.get(func() { log, end = e.log, e.observe() }); after >= end {
		return chunk, nil
	}
	if after == 0 {
		return nil, engine.ErrNeedsCopy
	}
	var last txlog.Entry
	var err error
	e.opts.Sched.Outside(func() { chunk.Data, last, err = log.Read(after, end, maxBytes) })
	if err != nil {
		return nil, e.readFailure(err)
	}
	chunk.Last = last.Proto()
	return chunk, nil
}

// Append implements engine.Engine.
func (e *Engine) Append(chunk *api.Chunk) error {
	log := e.currentLog()
	if log == nil {
		return engine.ErrNeedsCopy
	}
	return e.outside(func() error { return log.AppendSynced(chunk.GetData()) })
}

// ReadLong implements engine.Spooler.
func (e *Engine) ReadLong(after uint64) (*engine.LongEntry, error) {
	var log *txlog.Log
	var end uint64
	if e.get(func() { log, end = e.log, e.observe() }); after == 0 || after >= end || !log.MayBeLong(after) {
		return nil, nil
	}
	var long *txlog.Long
	var err error
	if e.opts.Sched.Outside(func() { long, err = log.Long(after) }); long == nil {
		return nil, e.readFailure(err)
	}
	read := func(into []byte, offset uint64) (err error) {
		e.opts.Sched.Outside(func() { _, err = long.ReadAt(into, int64(offset)) })
		return e.readFailure(err)
	}
	return &engine.LongEntry{At: long.Position, Size: uint64(long.Size), Checksum: long.Checksum, Read: read}, nil
}

// readFailure words the outcome of a read of the log for the guard.
func (e *Engine) readFailure(err error) error {
	if errors.Is(err, txlog.ErrTrimmed) {
		return engine.ErrNeedsCopy
	}
	if e.noteDisk(err) != nil {
		e.gate.Changed()
	}
	return err
}

// LongBytes implements engine.Spooler.
func (*Engine) LongBytes() uint64 { return txlog.LongBytes }

// Spool implements engine.Spooler.
func (e *Engine) Spool(after, offset, size uint64, piece []byte) (standIn []byte, err error) {
	log := e.currentLog()
	if log == nil {
		return nil, engine.ErrNeedsCopy
	}
	err = e.outside(func() (err error) { standIn, err = log.Spool(after, int64(offset), int64(size), piece); return err })
	return standIn, err
}

// Commit implements engine.Engine.
func (e *Engine) Commit(index uint64) {
	e.set(func() {
		e.commit = max(e.commit, index)
		switch r := e.run; {
		case r == nil:
		case r.intake != nil:
			r.intake.acknowledge(e.commit)
		case e.term.leading():
			r.wake.ring()
		}
	})
}

// Cut implements engine.Engine. A server has seen the tail only if it was made to commit without a write quorum,
// or an operator has given committed entries up. If it is not running, its next start finds that out.
func (e *Engine) Cut(index uint64) error {
	var log *txlog.Log
	var seen bool
	e.set(func() {
		log, e.commit = e.log, min(e.commit, index)
		if seen = e.files.flushed > index; e.run != nil {
			seen, e.run.resumeAt = seen || max(e.run.reached, e.run.fed) > index, min(e.run.resumeAt, index)
		}
	})
	if log == nil || seen || index < max(1, log.State().Start) {
		return engine.ErrNeedsCopy
	}
	return e.change("cutting the log", func() error {
		if err := e.keepTail(log, index); err != nil {
			return err
		}
		return log.Cut(index)
	})
}

// keptTails is how many of the latest tails are kept.
const keptTails = 16

// keepTail copies the entries after an index to a side file.
func (e *Engine) keepTail(log *txlog.Log, after uint64) error {
	end := log.State().End
	file, err := os.OpenFile(e.home.Path(fmt.Sprintf("cut-%016x-%016x", end.Term, after)), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := log.Each(after, end.Index, func(b txlog.Batch) error { _, err := io.Copy(file, b.Frames()); return err }); err != nil {
		return err
	}
	tails, _ := filepath.Glob(e.home.Path("cut-*")) // An odd path only leaves more of them.
	for _, old := range tails[:max(0, len(tails)-keptTails)] {
		err = errors.Join(err, os.Remove(old))
	}
	return errors.Join(err, file.Sync(), disk.SyncPath(e.home.Path()))
}
