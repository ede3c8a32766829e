package simdb

import (
	"errors"
	"io"
	"path/filepath"
	"slices"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/shard"
)

// A whole copy is a snapshot of what is applied, then the entries after it, then
// a second end. Version 0.3 sends those frames as one stream, and later ones as files (copyfiles.go).

type copyReader struct {
	db    *DB
	store *store
	image *image
	// Entries after sent, and up to until, are still to go.
	sent    uint64
	until   shard.Position
	rewinds uint64
	at      place
	// gave is when the latest piece was given.
	gave time.Time
	// unsent is the rest of frame.
	frame, unsent []byte
	ended         bool
}

// OpenCopy implements engine.Streamer.
func (db *DB) OpenCopy() (engine.CopyReader, error) {
	if db.damage != nil {
		return nil, db.damage
	}
	return db.newCopyReader(), nil
}

func (db *DB) newCopyReader() *copyReader {
	st := db.store
	c := &copyReader{db: db, store: st, image: st.freeze(), sent: st.machine.applied, until: st.durable, rewinds: st.rewinds, gave: db.s.Now()}
	st.copies = append(st.copies, c)
	return c
}

// Writes wait while a piece is encoded and sent, so a piece is as short as leastPiece.
// A distant asker, which would then get little done, earns pieceRate bytes more for each second that it was away.
const leastPiece, pieceRate = 128 << 10, 32 << 20

func (c *copyReader) Next(maxBytes int) ([]byte, error) {
	maxBytes = min(maxBytes, leastPiece+int(c.db.s.Now().Sub(c.gave).Seconds()*pieceRate))
	defer func() { c.gave = c.db.s.Now() }()
	var piece []byte
	for len(piece) < maxBytes && (len(c.unsent) > 0 || !c.ended) {
		if len(c.unsent) == 0 {
			frame, err := c.nextFrame()
			if err != nil {
				return nil, err
			}
			c.at.seal(frame)
			c.at.offset += int64(len(frame))
			c.frame, c.unsent = frame, frame
		}
		if piece == nil && len(c.unsent) >= snapshotFrame/2 {
			piece = make([]byte, 0, maxBytes)
		}
		n := min(len(c.unsent), maxBytes-len(piece))
		piece, c.unsent = append(piece, c.unsent[:n]...), c.unsent[n:]
	}
	if len(piece) == 0 {
		return nil, io.EOF
	}
	return piece, nil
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
	db       *DB
	store    *store
	stream   splitter
	loader   *loader
	snapshot *draft
	ended    bool
	// err stays, since the stream can't be resumed after one.
	err error
}

var errCopyOver = errors.New("the copy has been finished or discarded")

// Restore implements engine.Streamer.
func (db *DB) Restore() (engine.CopyWriter, error) { return db.newCopyWriter() }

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

func (c *copyWriter) Write(data []byte) error {
	if c.err == nil {
		if err := c.stream.feed(data, c.take); err != nil {
			c.err = err
		}
	}
	return c.err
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
	if c.err == nil && (!c.ended || len(c.stream.partial) > 0) {
		return shard.Position{}, errors.New("the copy is not whole")
	}
	return c.store.end, c.err
}

func (c *copyWriter) Progress() uint64 { return uint64(c.stream.at.offset) }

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
	c.store.dir, c.err = dir, errCopyOver
	db.store, db.damage, db.full = c.store, nil, false
	db.gate.Changed()
	old.discard()
	db.removeOthers(names, dataPrefix)
	return nil
}

func (c *copyWriter) Abort() {
	if errors.Is(c.err, errCopyOver) {
		return
	}
	c.err = errCopyOver
	c.snapshot.discard()
	c.store.discard()
	if err := c.db.fs.Remove(c.store.dir); err != nil {
		c.db.Log.Warn("part of a copy stays until the next start", "error", err)
	}
}
