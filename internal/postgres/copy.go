package postgres

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/rebuild"
	"cellmend/internal/postgres/slots"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

var errChangedInCopy = errors.New("the replica changed during the copy")

// OpenCopy implements engine.Engine. A copy is a tar of a base backup, the log
// from where that begins, and last the ledger.
func (e *Engine) OpenCopy() (engine.CopyReader, error) {
	if v := e.look(); v.ledger == nil || v.Data != sound {
		return nil, errors.New("this replica has no data to give")
	}
	reader, writer := io.Pipe()
	c := &copyReader{e: e, pipe: reader}
	c.producer.start(e.life, func(ctx context.Context) {
		defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
		ahead := bufio.NewWriterSize(writer, rebuild.CopyBuffer) // it fills while the last piece travels
		err := e.rebuilder.WithoutClones(ctx, func() error { return c.write(ctx, tar.NewWriter(ahead)) })
		if err == nil {
			err = ahead.Flush()
		}
		writer.CloseWithError(err)
	})
	return c, nil
}

type copyReader struct {
	e        *Engine
	pipe     *io.PipeReader
	producer task
}

func (c *copyReader) Next(maxBytes int) (data []byte, err error) {
	c.e.opts.Sched.Outside(func() {
		piece := bytes.NewBuffer(make([]byte, 0, maxBytes+bytes.MinRead)) // with less room it would grow before its last read
		_, err = piece.ReadFrom(io.LimitReader(c.pipe, int64(maxBytes)))
		data = piece.Bytes()
	})
	if err == nil && len(data) == 0 {
		err = io.EOF
	}
	return data, err
}

func (c *copyReader) Close() { c.e.opts.Sched.Outside(c.producer.stop) }

func (c *copyReader) write(ctx context.Context, out *tar.Writer) error {
	e := c.e
	defer e.holdLog()()
	before := e.look()
	start, led, err := c.writeBackup(ctx, out)
	if err != nil {
		return err
	}
	// The copy would take the place of what may be the only sound files.
	if err := e.files.Verify(ctx); err != nil {
		return err
	}
	// A primary's pages may be ahead of the log. It must not wait for a write
	// quorum, which this copy may be needed to form.
	if led {
		if _, err := e.commits.Drain(ctx); err != nil {
			return err
		}
	}
	v := e.look()
	if start < v.log.Start() {
		return errChangedInCopy
	}
	if err := c.writeMappings(out); err != nil {
		return err
	}
	if err := e.archive.Aside.AddToCopy(out); err != nil {
		return err
	}
	if v, err = c.writeLog(ctx, out, v, max(v.log.Start(), v.boundBySlots(v.Archived.Bound(start))), start); err != nil {
		return err
	}
	// A promotion since the backup has only added to the log. After a demotion, the log may still lack some of what the pages have.
	if v.Data != sound || led && !v.Led {
		return errChangedInCopy
	}
	book := *v.ledger
	book.Eras, book.Sealed, book.Led = v.erasUpTo(v.end), v.end, false
	book.Stored = slots.Stored{Slots: v.slots.Set}
	if err := e.unchanged(before); err != nil {
		return err
	}
	return errors.Join(writeFile(out, ledgerFile, book.encode()), out.Close())
}

// writeBackup sends a base backup, and returns where its replay starts and whether it is a primary's.
// No backup can span a promotion. So it waits for one that is under way, and fails as soon as another begins.
func (c *copyReader) writeBackup(ctx context.Context, out *tar.Writer) (start wal.LSN, led bool, err error) {
	e := c.e
	starting, cancel := sched.WhileAdvancing(ctx, e.t.Start(), e.recovered)
	defer cancel()
	var closed bool
	if err := e.awaitServer(starting, func() bool {
		closed, led = e.server.Closed, e.ledger != nil && e.ledger.Led
		promoting := e.leading && e.stage == termPromoting
		// A former primary answers before it has replayed all that its pages have, and a backup would claim to be whole as early.
		return !promoting && (closed || checkedReplica{e}.caughtUp())
	}); err != nil {
		return 0, false, fmt.Errorf("waiting for the server: %w", err)
	}
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var watcher task
	defer watcher.stop()
	if !led {
		watcher.start(ctx, func(ctx context.Context) {
			if e.await(ctx, func() bool { return e.ledger != nil && e.ledger.Led }) == nil {
				giveUp()
			}
		})
	}
	start, err = e.rebuilder.WriteBackup(ctx, out, closed)
	if v := e.look(); v.ledger == nil || v.Led != led {
		err = errChangedInCopy
	}
	return start, led, err
}

// writeMappings sends the mapping files that are kept for slots, and that the server has removed.
func (c *copyReader) writeMappings(out *tar.Writer) error {
	if err := out.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: slots.MappingsDir}); err != nil {
		return err
	}
	return c.e.slots.Mappings.EachRemoved(func(name string, content []byte) error {
		return writeFile(out, filepath.Join(slots.MappingsDir, name), content)
	})
}

// writeLog sends the log from a position on, and returns the view with whose end it stopped. It goes on to what arrives meanwhile,
// unless it stops gaining on that for long, or the disk runs short. So however long the copy took, it ends where the primary's log can still continue it.
// The receiver checks all from replayed on. What comes before that is for the archive or a slot, and is taken from pg_wal if the log's is damaged.
func (c *copyReader) writeLog(ctx context.Context, out *tar.Writer, v view, from, replayed wal.LSN) (view, error) {
	e, size := c.e, wal.LSN(v.SegmentSize)
	at, clones := v.SegmentSize.Floor(from), &wal.Clones{At: replayed}
	send := func(end wal.LSN) error {
		for ; at < end; at += size {
			to := min(end, at+size)
			content, err := v.log.Read(at, to)
			if err != nil || len(content) < int(to-at) {
				return errors.Join(fmt.Errorf("reading %s", v.log.Path(at)), err)
			}
			if at < replayed && to == at+size && v.forArchive().CheckSegment(at, content) != nil {
				if whole, err := e.archive.Queue.SoundSegment(v.forArchive(), at); err == nil {
					content = whole
				}
			}
			e.rebuilder.FindSpoilers(ctx, v.log, clones, to, v.end)
			content = append(content, make([]byte, int(size)-len(content))...)
			if err := writeFile(out, filepath.Join(logDir, filepath.Base(v.log.Path(at))), content); err != nil {
				return err
			}
		}
		return nil
	}
	for closest, gained := v.end-at, time.Now(); at+size <= v.end && time.Since(gained) < e.t.Gain(); {
		if v.end-at < closest {
			closest, gained = v.end-at, time.Now()
		}
		if err := errors.Join(send(at+size), e.unchanged(v)); err != nil {
			return v, err
		}
		// Nothing is trimmed meanwhile.
		if free, err := e.opts.FreeSpace(e.home.Name()); err == nil && free < uint64(v.end-from) {
			break
		}
		if now := e.look(); now.rewrites == v.rewrites {
			v = now
		}
	}
	return v, send(v.end)
}

func writeFile(out *tar.Writer, name string, content []byte) error {
	if err := out.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}); err != nil {
		return err
	}
	_, err := out.Write(content)
	return err
}

// Restore implements engine.Engine.
func (e *Engine) Restore() (engine.CopyWriter, error) {
	err := e.outside(func() error {
		if err := e.home.MakeDir(incoming); err != nil {
			return err
		}
		return errors.Join(e.home.Mkdir(filepath.Join(incoming, logDir), 0o700), e.home.Mkdir(filepath.Join(incoming, dataDir), 0o700))
	})
	if err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	c := &copyWriter{e: e, pipe: writer}
	c.extractor.Go(func() error {
		defer context.AfterFunc(e.life, func() { reader.CloseWithError(e.life.Err()) })()
		// With a whole piece in the buffer, the next is asked for while this one is written.
		err := rebuild.Extract(e.home.Dir, bufio.NewReaderSize(reader, rebuild.CopyBuffer), incoming, c.before)
		reader.CloseWithError(err)
		return err
	})
	return c, nil
}

type copyWriter struct {
	e         *Engine
	pipe      *io.PipeWriter
	extractor errgroup.Group
	// synced belongs to the extractor.
	synced bool
}

// before syncs the data once the log begins. The source then still holds its log, and has yet to say where the copy ends.
func (c *copyWriter) before(entry string) error {
	if c.synced || filepath.Dir(entry) != logDir {
		return nil
	}
	c.synced = true
	data := filepath.Join(incoming, dataDir)
	return errors.Join(c.e.home.Give(data), c.e.home.SyncTree(data))
}

func (c *copyWriter) Write(data []byte) error {
	return c.e.outside(func() error {
		_, err := c.pipe.Write(data)
		return err
	})
}

func (c *copyWriter) Seal() (end shard.Position, err error) {
	err = c.e.outside(func() error {
		if err := errors.Join(c.pipe.Close(), c.extractor.Wait()); err != nil {
			return err
		}
		book, log, err := c.e.read(incoming)
		if err != nil {
			return fmt.Errorf("the copy is not whole: %w", err)
		}
		defer log.Release()
		end = book.position(log.End())
		if err := c.e.rebuilder.Accept(c.e.life, filepath.Join(incoming, dataDir), book.System, log); err != nil {
			return err
		}
		if err := errors.Join(c.mendLog(view{ledger: book, log: log, end: log.End()}), c.e.archive.Aside.TakeFromCopy(incoming)); err != nil {
			return err
		}
		// The source may be too old to send any.
		mappings := filepath.Join(incoming, slots.MappingsDir)
		if err := errors.Join(c.e.home.MkdirAll(mappings, 0o700), c.e.home.Give(mappings), c.e.home.SyncTree(mappings)); err != nil {
			return err
		}
		return errors.Join(c.e.home.SyncTree(filepath.Join(incoming, logDir)), c.e.home.Sync(filepath.Join(incoming, ledgerFile)), c.e.home.Sync(incoming))
	})
	return end, err
}

// mendLog keeps this replica's own segment where a copy's is damaged, since it may be the last sound one. With
// no sound one the copy is still taken: its data does not need that segment, and the archive is never given it.
func (c *copyWriter) mendLog(copied view) error {
	e := c.e
	defer e.holdLog()()
	own, size := e.look(), wal.LSN(copied.SegmentSize)
	for at := copied.log.Start(); at+size <= copied.end; at += size {
		e.advance()
		// Logs that have the same terms up to an address are the same up to there.
		if own.ledger == nil || own.System != copied.System || at < own.log.Start() || at+size > own.end || !slices.Equal(own.erasUpTo(at+size), copied.erasUpTo(at+size)) {
			continue
		}
		content, err := copied.log.Read(at, at+size)
		if err == nil {
			err = copied.forArchive().CheckSegment(at, content)
		}
		if !errors.Is(err, wal.ErrInvalid) {
			continue
		}
		if content, err = e.archive.Queue.SoundSegment(own.forArchive(), at); err == nil && e.unchanged(own) == nil {
			e.opts.Log.Warn("a segment of the copy's log is damaged, so this replica keeps its own", "at", at)
			if err := os.WriteFile(copied.log.Path(at), content, 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *copyWriter) Finish() error {
	return c.e.change("putting the copy in place", func() error { return c.e.makeCurrent(incoming) })
}

func (c *copyWriter) Abort() {
	c.e.opts.Sched.Outside(func() {
		c.pipe.CloseWithError(errors.New("the copy was abandoned"))
		_ = c.extractor.Wait()
		_ = c.e.home.RemoveAll(incoming) // the next copy removes it too
	})
}
