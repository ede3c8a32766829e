package simdb

import (
	"errors"
	"fmt"
	"path/filepath"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/engine"
	"cellmend/internal/shard"
)

// keptCuts is how many side files stay for the operator.
const keptCuts = 8

// Read implements engine.Engine.
func (db *DB) Read(after uint64, maxBytes int) (*api.Chunk, error) {
	if db.damage != nil {
		return nil, db.damage
	}
	st := db.store
	run, last, err := st.readBatch(after, maxBytes)
	if err := db.afterRead(st, err); err != nil {
		return nil, err
	}
	return &api.Chunk{After: after, Last: st.until(min(last, st.end.Index)).end.Proto(), Data: run}, nil
}

// idle returns the store, if the guard may change its log now.
func (db *DB) idle() (*store, error) {
	if db.damage == nil && db.writing {
		return nil, errors.New("the log of a primary can't be changed until it yields")
	}
	return db.store, db.damage
}

// Append implements engine.Engine.
func (db *DB) Append(chunk *api.Chunk) error {
	st, err := db.idle()
	if err != nil || len(chunk.GetData()) == 0 {
		return err
	}
	last := st.end
	err = eachEntry(chunk.GetData(), func(e entry) error {
		previous := last
		last = e.Position
		return e.follows(previous)
	})
	if err != nil || chunk.GetAfter() != st.end.Index || last != shard.PositionOf(chunk.GetLast()) {
		return fmt.Errorf("a chunk from %d to %v is malformed, or does not continue a log that ends at %v",
			chunk.GetAfter(), shard.PositionOf(chunk.GetLast()), st.end)
	}
	db.wanted = len(chunk.GetData())
	return db.afterWrite(st, st.extend(chunk.GetData()))
}

// Seed implements engine.Engine.
func (db *DB) Seed(term uint64) error {
	first := newEntry(shard.Position{Term: term, Index: 1}, &command.Request{})
	return db.Append(&api.Chunk{Last: first.Proto(), Data: first.encoded})
}

// Cut implements engine.Engine.
func (db *DB) Cut(index uint64) error {
	st, err := db.idle()
	switch {
	case err != nil || index >= st.end.Index:
		return err
	case index < st.machine.applied:
		return engine.ErrNeedsCopy
	}
	st.commit = min(st.commit, index)
	if err = db.setAside(st, index); err == nil {
		err = st.cut(index)
	}
	return db.afterWrite(st, err)
}

// setAside writes the entries after index to a new side file, and deletes the
// oldest ones.
func (db *DB) setAside(st *store, index uint64) error {
	names, err := list(db.fs, db.dir)
	if err != nil {
		return err
	}
	d := db.newDraft(filepath.Join(db.dir, numbered(cutPrefix, highest(names, cutPrefix)+1)))
	d.add((&segment{after: st.until(index).end}).header())
	for index < st.end.Index && d.err == nil {
		var run []byte
		run, index, d.err = st.read(index, st.end.Index, fullFrame)
		d.add(append(beginFrame(nil, kindEntries), run...))
	}
	if err := d.publish(); err != nil {
		return err
	}
	db.Log.Warn("entries that the primary does not have were set aside", "file", d.path)
	older := numbers(names, cutPrefix)
	for _, n := range older[:max(0, len(older)+1-keptCuts)] {
		if err := db.fs.Remove(filepath.Join(db.dir, numbered(cutPrefix, n))); err != nil {
			return err
		}
	}
	return nil
}
