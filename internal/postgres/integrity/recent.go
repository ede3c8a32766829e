package integrity

import (
	"context"
	"errors"
	"sync"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// reopenAfter is the pause after a failure to find the server's buffers.
const reopenAfter = 10 * time.Second

// recent follows the log from where the extents end to where the server has got. A running server never replays that stretch again.
// So each page that it changed must be either in a buffer that has yet to be written, or in its file.
// If the buffers can't be read, the stretch is empty, and a page that has changed since the checkpoint is judged after the next.
type recent struct {
	mu sync.RWMutex
	// process is nil until the server runs, and buffers until they have been found. tried is when that last failed.
	process *server.Process
	buffers *server.Buffers
	tried   time.Time
	// replayed is the server's last answer to askServer, which may be newer than the engine's last probe.
	replayed wal.LSN
	stretch
	changes wal.Recent
}

// stretch is the log between two boundaries. What comes before settled is in the files, and what comes before applied has been done.
type stretch struct{ settled, applied wal.LSN }

func (r *recent) attach(c *Checker, process *server.Process) (detach func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.process = process
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.buffers != nil {
			_ = r.buffers.Close() // they were only read
		}
		c.restamp(func() { r.process, r.buffers, r.applied, r.changes = nil, nil, r.settled, wal.Recent{} })
	}
}

// follow takes in what the server has done since the last call, for about as long as limit. It calls step as it gets on.
func (s *scrubber) follow(ctx context.Context, limit time.Duration, step func()) error {
	c, r, began, settled := s.c, &s.recent, time.Now(), s.extents.settledAt()
	_ = s.findBuffers(ctx, reopenAfter) // whoever can't do without them calls askServer
	r.mu.Lock()
	defer r.mu.Unlock()
	if settled > r.settled {
		c.restamp(func() {
			r.changes.Forget(settled)
			r.stretch = stretch{settled, max(r.applied, settled)}
		})
	}
	v := c.opts.Replica.Snapshot()
	if r.buffers == nil || !v.Sound {
		return nil
	}
	if !v.Promoted {
		v.End = min(v.End, v.Log.Size.Boundary(max(v.Replayed, r.replayed)))
	}
	return c.readLog(ctx, v, r.applied, v.End, func(records []byte, at wal.LSN) bool {
		c.restamp(func() {
			r.changes.Add(v.Log.Size, records, at)
			r.applied = at + wal.LSN(len(records))
		})
		step()
		return time.Since(began) < limit
	})
}

var errNotAsked = errors.New("the server can't be asked about its buffers yet")

// askServer learns what follow needs in order to take in all that the server has replayed by now.
func (s *scrubber) askServer(ctx context.Context) error {
	if err := s.findBuffers(ctx, 0); err != nil {
		return err
	}
	if now := s.c.opts.Replica.Snapshot(); now.Promoted || now.Replayed >= now.End {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	row, err := s.c.opts.Session.Row(ctx, server.Briefly+"select pg_last_wal_replay_lsn()")
	if err != nil {
		return err
	}
	s.recent.mu.Lock()
	defer s.recent.mu.Unlock()
	s.recent.replayed, err = wal.ParseLSN(row[0])
	return err
}

// findBuffers does not try again within pause of a failure. It holds no lock while it asks the server, which may never answer.
func (s *scrubber) findBuffers(ctx context.Context, pause time.Duration) error {
	r, up := &s.recent, s.c.opts.Replica.Snapshot().Up
	r.mu.RLock()
	process, found, due := r.process, r.buffers != nil, up && r.process != nil && time.Since(r.tried) >= pause
	r.mu.RUnlock()
	if found {
		return nil
	} else if !due {
		return errNotAsked
	}
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	buffers, err := process.OpenBuffers(ctx, s.c.opts.Session)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err != nil:
		if r.tried.IsZero() && ctx.Err() == nil {
			s.c.opts.Log.Warn("a page is checked only after a checkpoint, while the server's buffers can't be read", "error", err)
		}
		r.tried = time.Now()
	case r.buffers == nil && r.process != nil:
		r.buffers = buffers
	default:
		_ = buffers.Close() // they were only read
	}
	return err
}

// view is how far the server had got, and then what it had yet to write. Pages are read only after it is taken.
type view struct {
	stretch
	unwritten server.Unwritten
	// pending has, for each file with unwritten changes, where the earliest begins that is its page's last.
	pending map[wal.File]wal.LSN
	primary bool
	// forgiven is as in the extents.
	forgiven wal.LSN
}

func (s *scrubber) takeView(ctx context.Context, parts []part) (view, error) {
	err := s.follow(ctx, Patience, func() {})
	if err != nil {
		return view{}, err
	}
	v, r := view{forgiven: s.extents.forgivenBefore()}, &s.recent
	r.mu.RLock()
	defer r.mu.RUnlock()
	if v.stretch = r.stretch; r.buffers != nil {
		files := map[wal.File]bool{}
		for _, p := range parts {
			files[p.File] = true
		}
		v.unwritten, err = r.buffers.Unwritten(files)
		v.pending = map[wal.File]wal.LSN{}
		for page := range v.unwritten.Pages {
			if stamp := r.changes.Stamps(page.File).Of(page.Block); stamp.Loose() {
				v.pending[page.File] = v.settled
			} else if stamp != 0 {
				v.pending[page.File] = min(v.written(page.File), stamp.At())
			}
		}
	}
	v.primary = s.c.opts.Replica.Snapshot().Promoted
	return v, err
}

// written returns an address such that the server has already written each of a file's pages whose last change ends by then.
func (v view) written(file wal.File) wal.LSN {
	if pending, some := v.pending[file]; some {
		return pending
	}
	return v.applied
}

// counts reports whether a change since the checkpoint is sure to have been made to a buffer or a file.
func (v view) counts(stamp wal.Stamp) bool {
	return v.forgiven <= stamp.At() && stamp.At() < v.applied && (!v.primary || !stamp.Loose())
}
