package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/engine/fileset"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/slots"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

var errChangedInCopy = errors.New("the replica changed during the copy")

// GiveCopy implements engine.Engine. A copy is a base backup, the log from where that begins, and last the ledger.
func (e *Engine) GiveCopy() (engine.CopySource, error) {
	if v := e.look(); v.ledger == nil || v.Data != sound {
		return nil, errors.New("this replica has no data to give")
	}
	spawn := func(fill func()) { go fill() } // the source's Close waits for it
	return fileset.Give(e.life, e.opts.Sched, spawn, func(ctx context.Context, offer *fileset.Offer) error {
		return e.rebuilder.WithoutClones(ctx, func() error { return giver{e, offer}.give(ctx) })
	}), nil
}

// giver lists the files of one whole copy.
type giver struct {
	e     *Engine
	offer *fileset.Offer
}

func (c giver) give(ctx context.Context) error {
	e := c.e
	defer e.holdLog()()
	before := e.look()
	start, led, err := c.giveBackup(ctx)
	if err != nil {
		return err
	}
	// The copy would take the place of what may be the only sound files.
	if err := c.offer.While(ctx, func() error { return e.files.VerifyAfterCopy(ctx) }, e.rebuilder.Advances()); err != nil {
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
	if err := e.archive.Aside.AddToCopy(c.offer); err != nil {
		return err
	}
	if v, err = c.giveLog(ctx, v, max(v.log.Start(), v.boundBySlots(v.Archived.Bound(start))), start); err != nil {
		return err
	}
	// A promotion since the backup has only added to the log. After a demotion, the log may still lack some of what the pages have.
	if v.Data != sound || led && !v.Led {
		return errChangedInCopy
	}
	book := *v.ledger
	book.Eras, book.Sealed, book.Led, book.Measured, book.LastRun = v.erasUpTo(v.end), v.end, false, false, lastRun{}
	book.HasLosses, book.Stored = false, slots.Stored{Slots: v.slots.Set}
	if err := e.unchanged(before); err != nil {
		return err
	}
	return c.offer.AddBytes(ledgerFile, book.encode())
}

// giveBackup gives a base backup, and returns where its replay starts and whether it is a primary's.
// No backup can span a promotion. So it waits for one that is under way, and fails as soon as another begins.
func (c giver) giveBackup(ctx context.Context) (start wal.LSN, led bool, err error) {
	e := c.e
	starting, cancel := sched.WhileAdvancing(ctx, e.t.Start(), e.recovered)
	defer cancel()
	var closed bool
	ready := func() bool {
		closed, led = e.server.Closed, e.ledger != nil && e.ledger.Led
		promoting := e.leading && e.stage == termPromoting
		// A former primary answers before it has replayed all that its pages have, and a backup would claim to be whole as early.
		return !promoting && (closed || checkedReplica{e}.caughtUp())
	}
	if err := c.offer.While(ctx, func() error { return e.awaitServer(starting, ready) }, e.rebuilder.Advances()); err != nil {
		return 0, false, fmt.Errorf("waiting for the server: %w", err)
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var watcher task
	defer watcher.stop()
	watcher.start(ctx, func(ctx context.Context) {
		if !led && e.await(ctx, func() bool { return e.ledger != nil && e.ledger.Led }) == nil {
			giveUp(errChangedInCopy)
		}
	}, func(ctx context.Context) { giveUp(c.awaitShortDisk(ctx)) })
	backup, err := e.rebuilder.OfferBackup(ctx, c.offer.Within(ctx), closed)
	// Only a promotion can put the guard's role right, and that may be waiting for this copy.
	if !led && server.LockedOut(err) != nil {
		backup, err = e.rebuilder.OfferBackup(ctx, c.offer.Within(ctx), true)
	}
	if err == nil {
		start, err = backup.Start, c.giveExtents(ctx, backup)
	}
	if v := e.look(); v.ledger == nil || v.Led != led {
		err = errChangedInCopy
	}
	return start, led, cmp.Or(context.Cause(ctx), err)
}

// giveExtents gives what is known of the pages of a backup that has been read.
func (c giver) giveExtents(ctx context.Context, backup *server.FileBackup) error {
	var content []byte
	err := c.offer.While(ctx, func() (err error) {
		content, err = c.e.files.HandOver(ctx, backup.Start, backup.Zeros())
		return err
	}, c.e.rebuilder.Advances())
	if err != nil {
		return err
	}
	return c.offer.AddBytes(integrity.ExtentsFile, content)
}

// awaitShortDisk returns once ctx ends, or the log that has been held since the call is about to fill the disk.
// The receiver keeps what it has, so the next copy holds the log for less long.
func (c giver) awaitShortDisk(ctx context.Context) error {
	const reserve = 1 << 30
	e := c.e
	for from := e.look().end; sched.Rest(ctx, upkeepEvery); {
		held := uint64(max(e.look().end, from) - from)
		if free, err := e.opts.FreeSpace(e.home.Name()); err == nil && free < min(held, reserve) {
			return errors.New("the log that is kept for the copy would fill this replica's disk")
		}
	}
	return ctx.Err()
}

// giveLog gives the log from a position on, and returns the view with whose end it stopped. It goes on to what arrives meanwhile, unless
// it stops gaining on that for long, or the disk runs short. So however long the copy took, it ends where the primary's log can continue it.
// The receiver checks all from replayed on.
func (c giver) giveLog(ctx context.Context, v view, from, replayed wal.LSN) (view, error) {
	e, size := c.e, wal.LSN(v.SegmentSize)
	at, clones := v.SegmentSize.Floor(from), &wal.Clones{At: replayed}
	give := func(end wal.LSN) error {
		for ; at < end; at += size {
			e.rebuilder.FindSpoilers(ctx, v.log, clones, min(end, at+size), v.end)
			if err := c.offer.Add(c.segment(v, at, at < replayed)); err != nil {
				return err
			}
		}
		return cmp.Or(c.offer.AwaitTaken(), e.unchanged(v))
	}
	if err := c.offer.AddDir(logDir); err != nil {
		return v, err
	}
	for closest, gained := v.end-at, time.Now(); at+size <= v.end; {
		if v.end-at < closest {
			closest, gained = v.end-at, time.Now()
		}
		// Nothing is trimmed meanwhile.
		if free, err := e.opts.FreeSpace(e.home.Name()); err == nil && free < uint64(v.end-from) || time.Since(gained) >= e.t.Gain() {
			break
		}
		if err := give(v.SegmentSize.Floor(v.end)); err != nil {
			return v, err
		}
		if now := e.look(); now.rewrites == v.rewrites {
			v = now
		}
	}
	return v, give(v.end)
}

// segment returns the log's file that begins at an address. One that replay does not
// need is for the archive or a slot, and is taken from pg_wal if the log's is damaged.
func (c giver) segment(v view, at wal.LSN, beforeReplay bool) engine.CopyFile {
	name, size := filepath.Join(logDir, filepath.Base(v.log.Path(at))), wal.LSN(v.SegmentSize)
	if beforeReplay && at+size <= v.end {
		if whole, err := c.e.archive.Queue.SoundSegment(v.forArchive(), at); err == nil {
			return engine.FileOf(name, whole)
		}
	}
	return engine.CopyFile{Name: name, Size: int64(size), Content: logSegment{v.log.Path(at), int64(min(size, v.end-at))}}
}

// logSegment reads a file of the log as it was when so many of its bytes were used.
type logSegment struct {
	path string
	used int64
}

func (s logSegment) ReadAt(into []byte, offset int64) (int, error) {
	file, err := os.Open(s.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	n, err := file.ReadAt(into[:min(int64(len(into)), max(s.used-offset, 0))], offset)
	if err != nil {
		return 0, err
	}
	clear(into[n:])
	return len(into), nil
}

// logKeeper implements engine.LogKeeper.
type logKeeper struct{ e *Engine }

func (k logKeeper) KeepLog(after uint64) { k.e.get(func() { k.e.readers.note(wal.LSN(after)) }) }

// TakeCopy implements engine.Engine.
func (e *Engine) TakeCopy() (engine.CopyTarget, error) {
	dir := func(name string) *fileset.Dir {
		return &fileset.Dir{Sched: e.opts.Sched, Open: func() (*os.Root, error) { return e.home.OpenRoot(name) }}
	}
	present := dir(current).OrIn(e.opts.AbandonedDir, filepath.Join(homeDir, current))
	err := e.outside(func() error {
		if _, err := e.home.Lstat(incoming); err != nil {
			if err := e.home.MakeDir(incoming); err != nil {
				return err
			}
		}
		return errors.Join(e.home.MkdirAll(filepath.Join(incoming, logDir), 0o700), e.home.MkdirAll(filepath.Join(incoming, dataDir), 0o700))
	})
	e.rebuilder.NoteCopy(err == nil)
	return engine.CopyTarget{Installer: installer{e}, Incoming: dir(incoming), Present: present}, err
}

// DiscardCopy implements engine.Engine.
func (e *Engine) DiscardCopy() error {
	return e.outside(func() error { return e.home.RemoveAll(incoming) })
}

// installer implements engine.Installer, for the files in incoming.
type installer struct{ e *Engine }

func (c installer) Seal() (end shard.Position, err error) {
	err = c.e.outside(func() error {
		data := filepath.Join(incoming, dataDir)
		if err := errors.Join(c.e.home.Give(data), c.e.home.SyncTree(data)); err != nil {
			return err
		}
		book, log, err := c.e.read(incoming)
		if err != nil {
			return fmt.Errorf("the copy is not whole: %w", err)
		}
		defer log.Release()
		end = book.position(log.End())
		if err := c.e.rebuilder.Accept(c.e.life, data, book.System, log); err != nil {
			return err
		}
		if err := errors.Join(c.mendLog(view{ledger: book, log: log, end: log.End()}), c.e.archive.Aside.TakeFromCopy(incoming)); err != nil {
			return err
		}
		return errors.Join(c.e.home.SyncTree(filepath.Join(incoming, logDir)), c.e.home.Sync(filepath.Join(incoming, ledgerFile)), c.e.home.Sync(incoming))
	})
	return end, err
}

// mendLog keeps this replica's own segment where a copy's is damaged, since it may be the last sound one. With
// no sound one the copy is still taken: its data does not need that segment, and the archive is never given it.
func (c installer) mendLog(copied view) error {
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

func (c installer) Finish() error {
	defer c.e.rebuilder.NoteCopy(false)
	return c.e.change("putting the copy in place", func() error { return c.e.makeCurrent(incoming) })
}

func (c installer) Progress() uint64 { return c.e.recovered() + c.e.home.TreeSyncs() }

func (c installer) Abort() { c.e.rebuilder.NoteCopy(false) }
