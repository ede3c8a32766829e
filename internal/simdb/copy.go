package simdb

import (
	"errors"
	"path/filepath"
	"slices"

	"cellmend/internal/shard"
)

// A whole copy is a snapshot of what is applied, then the entries after it, then
// a second end. This file makes and takes those frames, and copyfiles.go turns them into files.

type copyReader struct {
	db    *DB
	store *store
	image *image
	// Entries after sent, and up to until, are still to go.
	sent    uint64
	until   shard.Position
	rewinds uint64
	// frame is the latest, whose memory the next one uses again.
	frame []byte
	ended bool
}

func (db *DB) newCopyReader() *copyReader {
	st := db.store
	c := &copyReader{db: db, store: st, image: st.freeze(), sent: st.machine.applied, until: st.durable, rewinds: st.rewinds}
	st.copies = append(st.copies, c)
	return c
}

func (c *copyReader) nextFrame() ([]byte, error) {
	if !c.image.ended {
		return c.image.next(c.frame)
	}
	run, last, err := c.store.read(c.sent, c.until.Index, fullFrame)
	if err := c.db.afterRead(c.store, err); err != nil {
		return nil, err
	}
	if c.store.rewinds != c.rewinds {
		return nil, errors.New("the log was cut while it was being copied")
	}
	if c.sent = last; len(run) > 0 {
		return append(beginFrame(nil, kindEntries), run...), nil
	}
	c.ended = true
	return appendPosition(beginFrame(nil, kindEnd), c.until), nil
}

func (c *copyReader) Close() {
	c.image.items.Close()
	c.store.copies = slices.DeleteFunc(c.store.copies, func(open *copyReader) bool { return open == c })
}

// copyWriter builds a store in a directory of its own as the copy arrives.
type copyWriter struct {
	db    *DB
	store *store
	// at is the place of the next frame.
	at       place
	loader   *loader
	snapshot *draft
	ended    bool
	// over is set once the copy has been finished or discarded.
	over bool
}

func (db *DB) newCopyWriter() (*copyWriter, error) {
	db.generation++
	st := newStore(&db.env, filepath.Join(db.dir, numbered(incomingPrefix, db.generation)))
	if err := db.fs.Remove(st.dir); err != nil {
		return nil, err
	}
	if err := db.fs.MkdirAll(st.dir); err != nil {
		return nil, err
	}
	return &copyWriter{db: db, store: st, loader: st.newLoader(), snapshot: db.newDraft(st.snapshotPath())}, nil
}

func (c *copyWriter) take(frame []byte) error {
	st, d := c.store, decoder{rest: frame[frameHeader:]}
	switch kind := d.byte(); {
	case !c.loader.ended:
		return c.takeSnapshot(frame)
	case !c.ended && kind == kindEntries:
		err := st.extend(slices.Clone(d.rest))
		st.evict(st.end.Index)
		return err
	case !c.ended && kind == kindEnd && d.position() == st.end:
		c.ended = true
		return nil
	default:
		return corrupt("a frame of kind %q does not belong in this copy", kind)
	}
}

func (c *copyWriter) takeSnapshot(frame []byte) error {
	if err := c.loader.take(frame); err != nil {
		return err
	}
	if c.snapshot.add(frame); !c.loader.ended {
		return c.snapshot.err
	}
	if err := c.snapshot.publish(); err != nil {
		return err
	}
	c.store.startFrom(c.loader.history, c.snapshot.last)
	return c.store.makeRoom()
}

func (c *copyWriter) Seal() (shard.Position, error) {
	switch {
	case c.over:
		return shard.Position{}, errors.New("the copy has been finished or discarded")
	case !c.ended:
		return shard.Position{}, errors.New("the copy is not whole")
	}
	return c.store.end, nil
}

func (c *copyWriter) Progress() uint64 { return uint64(c.at.offset) }

func (c *copyWriter) Finish() error {
	db := c.db
	if _, err := c.Seal(); err != nil {
		return err
	}
	if err := db.Yield(); err != nil {
		return err
	}
	names, err := list(db.fs, db.dir)
	if err != nil {
		return err
	}
	db.generation = max(db.generation, highest(names, dataPrefix)) + 1
	dir := filepath.Join(db.dir, numbered(dataPrefix, db.generation))
	if err := db.fs.Rename(c.store.dir, dir); err != nil {
		return err
	}
	if err := db.keepNames(db.dir); err != nil {
		// The next start may find either, so the present data can't be continued.
		return errors.Join(err, db.afterRead(db.store, err))
	}
	old := db.store
	c.store.dir, c.over = dir, true
	db.store, db.damage, db.full = c.store, nil, false
	db.gate.Changed()
	old.discard()
	db.removeOthers(names, dataPrefix)
	return nil
}

func (c *copyWriter) Abort() {
	if c.over {
		return
	}
	c.over = true
	c.snapshot.discard()
	c.store.discard()
	if err := c.db.fs.Remove(c.store.dir); err != nil {
		c.db.Log.Warn("part of a copy stays until the next start", "error", err)
	}
}
