package mysql

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/engine/fileset"
	"cellmend/internal/mysql/copies"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/shard"
)

// stuckAfter is how long a primary's commits must have waited for a write quorum before its clone is given up.
const stuckAfter = time.Second

// GiveCopy implements engine.Engine.
func (e *Engine) GiveCopy() (engine.CopySource, error) {
	c := &outgoing{e: e, log: e.currentLog(), dir: e.home.Path(home.Outgoing, rand.Text())}
	if c.log == nil {
		return nil, errors.New("it has no data")
	}
	return fileset.Give(e.life, e.opts.Sched, e.copies.Go, c.fill), nil
}

// outgoing is a copy that this replica gives.
type outgoing struct {
	e   *Engine
	log *txlog.Log
	// dir has its snapshot of the server's files.
	dir string
}

func (c *outgoing) fill(ctx context.Context, offer *fileset.Offer) error {
	e := c.e
	var after uint64
	e.set(func() { after, e.files.copying = max(e.files.flushed, c.log.State().Start), e.files.copying+1 })
	defer e.set(func() { e.files.copying-- })
	defer os.RemoveAll(c.dir)
	var files string
	prepare := func() (err error) {
		if files, err = c.snapshot(ctx); err == nil {
			after = c.keptAfter(ctx, after)
		}
		return err
	}
	// A server that hangs is its guard's to find and to stop, which ends the clone.
	working := func(context.Context) bool { return true }
	if err := offer.While(ctx, prepare, working); err != nil {
		return err
	}
	if err := copies.AddFiles(offer, files); err != nil {
		return err
	}
	if err := offer.AwaitTaken(); err != nil {
		return err
	}
	var log *txlog.Log
	var end uint64
	var damage string
	if e.get(func() { log, end, damage = e.log, e.observe(), e.files.damage }); log != c.log || damage != "" {
		return errors.New("its data was replaced, or found damaged, during the copy")
	}
	if err := copies.AddBranches(offer, e.home.Path(home.CurrentBranches)); err != nil {
		return err
	}
	return copies.AddLog(offer, log, after, end)
}

// keptAfter returns the index after which the copy's log begins. Its server needs only what follows flushed, but readers and
// recoveries from backups need the older entries too. Those are left out if they can't be read, since the copy is sound without them.
func (c *outgoing) keptAfter(ctx context.Context, flushed uint64) uint64 {
	start := c.log.State().Start
	readable := func(b txlog.Batch) error {
		_, err := io.Copy(io.Discard, b.Frames())
		return errors.Join(err, ctx.Err())
	}
	if err := c.log.Each(start, flushed, readable); err != nil {
		c.e.opts.Log.Warn("a copy goes without the older log", "error", err)
		return flushed
	}
	return min(start, flushed)
}

// snapshot returns a new directory with files from which a server can start.
func (c *outgoing) snapshot(ctx context.Context) (_ string, err error) {
	e := c.e
	needed := server.Size(e.home.Path(home.CurrentData)) + home.LeastFree
	if free, err := disk.FreeSpace(e.home.Path()); err == nil && free < needed {
		return "", fmt.Errorf("a copy needs %s free on its source's disk, which has %s", humanize.IBytes(needed), humanize.IBytes(free))
	}
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return "", err
	}
	var r *run
	err = e.await(ctx, func() bool {
		if r = e.run; e.stop.fault != nil {
			e.files.reading++
		}
		return r != nil || e.stop.fault != nil
	})
	if err != nil {
		return "", err
	}
	still := filepath.Join(c.dir, "still")
	copyFiles := func() error { return os.CopyFS(still, os.DirFS(e.home.Path(home.CurrentData))) }
	if r == nil {
		defer e.set(func() { e.files.reading-- })
		return still, errors.Join(copyFiles(), e.verifyFiles(ctx, nil))
	}
	defer func() { err = errors.Join(err, e.verifyFiles(ctx, r)) }()
	cloned := filepath.Join(c.dir, "cloned")
	if err := c.clone(ctx, r, cloned); !errors.Is(err, errNoQuorum) {
		return cloned, err
	}
	// A clone waits while a commit does, and the copy's receiver may be the only follower. The server serves nobody meanwhile anyway.
	return still, r.process.WhileFrozen(ctx, copyFiles)
}

var errNoQuorum = errors.New("commits wait for a write quorum")

func (c *outgoing) clone(ctx context.Context, r *run, dir string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	c.e.copies.Go(func() { done <- r.cloneInTurn(ctx, dir) })
	var waiting uint64
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(stuckAfter):
		}
		var stuck bool
		c.e.get(func() {
			stuck, waiting = r.promoted && c.e.commit < waiting, min(c.e.commit+1, c.log.State().End.Index)
		})
		if stuck {
			return errNoQuorum
		}
	}
}

// cloneInTurn leaves no directory if it fails.
func (r *run) cloneInTurn(ctx context.Context, dir string) error {
	select {
	case r.cloning <- struct{}{}:
		defer func() { <-r.cloning }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := r.process.Clone(ctx, dir); err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	return nil
}

// TakeCopy implements engine.Engine.
func (e *Engine) TakeCopy() (_ engine.CopyTarget, err error) {
	e.opts.Sched.Outside(func() { err = os.MkdirAll(e.home.Path(home.Incoming), 0o700) })
	dir := func(name string) *fileset.Dir {
		return &fileset.Dir{Sched: e.opts.Sched, Open: func() (*os.Root, error) { return os.OpenRoot(e.home.Path(name)) }}
	}
	present := dir(home.Current).OrIn(e.opts.AbandonedDir, home.In("").Path(home.Current))
	return engine.CopyTarget{Installer: &incoming{e: e}, Incoming: dir(home.Incoming), Present: present}, err
}

// DiscardCopy implements engine.Engine.
func (e *Engine) DiscardCopy() (err error) {
	e.opts.Sched.Outside(func() { err = os.RemoveAll(e.home.Path(home.Incoming)) })
	return err
}

// incoming is a copy that this replica takes. What goes wrong with it says nothing of the present data.
type incoming struct {
	e        *Engine
	progress atomic.Uint64
}

func (c *incoming) Seal() (end shard.Position, err error) {
	c.e.opts.Sched.Outside(func() {
		end, err = copies.Unpack(c.e.home.Path(home.Incoming), c.e.logOptions(), func() { c.progress.Add(1) })
	})
	return end, err
}

func (c *incoming) Finish() error {
	return c.e.change("taking up the copy", func() error { return c.e.makeCurrent(home.Incoming) })
}

func (c *incoming) Progress() uint64 { return c.progress.Load() }

func (*incoming) Abort() {}
