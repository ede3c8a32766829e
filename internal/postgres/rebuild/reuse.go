package rebuild

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// ReadyForReplay checks the stopped server's data, and removes from it what would mislead its recovery.
// It returns the search for clones, which goes on as the server is fed.
func (r *Rebuilder) ReadyForReplay(ctx context.Context) (*wal.Clones, error) {
	start, err := r.opts.Home.ReadStart(ctx, r.opts.Data)
	if err != nil {
		return nil, err
	}
	for {
		v := r.opts.Replica.Snapshot()
		clones, err := r.fitToLog(ctx, v, start)
		if r.unchanged(v) == nil || ctx.Err() != nil {
			return clones, err
		}
	}
}

func (r *Rebuilder) fitToLog(ctx context.Context, v Snapshot, start server.Start) (*wal.Clones, error) {
	if start.Redo < v.Log.Start() {
		return &wal.Clones{At: v.ReplayLimit}, nil // the server has that WAL itself, or the feed finds that it is gone
	}
	clones := r.searchFrom(v, start.Redo)
	made, err := r.readClones(ctx, v.Log, clones, v.ReplayLimit, v.ReplayLimit)
	if !v.Sound {
		// Its checkpoint may have been in the tail that was cut, and so may a change to a template.
		if errors.Is(err, wal.ErrInvalid) {
			err = nil
		}
		if clones.Committed() {
			err = fmt.Errorf("%w: %w", integrity.ErrUnfit, ErrCloneSpoiled)
		}
		return clones, err
	}
	checkpoint, unread := v.Log.Checkpoint(start.Checkpoint, v.End)
	switch err = errors.Join(err, unread); {
	case errors.Is(err, wal.ErrInvalid):
		return nil, fmt.Errorf("%w, which can't be replayed from its checkpoint at %s: %w", integrity.ErrUnfit, start.Checkpoint, err)
	case err != nil:
		return nil, err
	case checkpoint.Redo != start.Redo || start.Timeline != 0 && checkpoint.Timeline != start.Timeline:
		return nil, fmt.Errorf("%w, which has another checkpoint at %s", integrity.ErrUnfit, start.Checkpoint)
	case start.Reached > v.End || start.Reached != 0 && start.ReachedTimeline < v.TimelineAt(start.Reached):
		return nil, fmt.Errorf("%w, which lacks timeline %d up to %s", integrity.ErrUnfit, start.ReachedTimeline, start.Reached)
	}
	if made != 0 {
		fed, err := v.Log.Size.ChangesAfter(r.serverWAL(), clones.At)
		if fed {
			err = fmt.Errorf("%w: %w, at %s", integrity.ErrUnfit, ErrCloneSpoiled, made)
		}
		if err != nil {
			return nil, err
		}
	}
	return clones, errors.Join(r.clearStopped(&clones.Created), r.dropRemadePrepared(ctx, v, checkpoint))
}

// SpareReplay readies diverged data for pg_rewind with no run of its server, if it can. That program fetches every page that the WAL
// has changed since the last checkpoint before the fork, so replay adds nothing unless the data lacks what came before that checkpoint.
func (r *Rebuilder) SpareReplay(ctx context.Context) bool {
	v := r.opts.Replica.Snapshot()
	if !v.Diverged {
		return false
	}
	start, err := r.opts.Home.ReadStart(ctx, r.opts.Data)
	if err != nil || start.Copied || start.InBackup {
		return false
	}
	names, err := os.ReadDir(r.serverWAL())
	if err != nil || slices.ContainsFunc(names, func(name os.DirEntry) bool {
		timeline, _, isSegment := v.Log.Size.ParseName(name.Name())
		return isSegment && timeline > start.Timeline
	}) {
		return false
	}
	end, err := wal.Files{Dir: r.serverWAL(), Size: v.Log.Size, Timeline: start.Timeline}.PlainEnd(start.Checkpoint, func() error {
		r.opts.Replica.Advance(1)
		return ctx.Err()
	})
	return err == nil && end > start.Checkpoint && end >= start.Reached && r.opts.Home.MarkStoppedAt(r.opts.Data, end, start.Timeline) == nil
}

// HasReplayedOwnWAL reports whether a server that has replayed up to at has no change left in its pg_wal.
func (r *Rebuilder) HasReplayedOwnWAL(at wal.LSN) (bool, error) {
	more, err := r.opts.Replica.Snapshot().Log.Size.ChangesAfter(r.serverWAL(), at)
	return err == nil && !more, err
}

// rewindable reports whether pg_rewind would find every change that the stopped server's data may have. It reads the WAL only
// as far as the control file says. A primary that died before its first checkpoint has written pages far beyond that.
func (r *Rebuilder) rewindable(ctx context.Context) bool {
	start, err := r.opts.Home.ReadStart(ctx, r.opts.Data)
	var whole bool
	if err == nil {
		whole, err = r.HasReplayedOwnWAL(max(start.Checkpoint, start.Reached))
	}
	if !whole {
		r.opts.Log.Warn("the server's data is not rewound, since it may have changes that pg_rewind would miss", "error", err)
	}
	return whole
}

// unrecordedPages returns those that are beyond the WAL which pg_rewind will read. It takes a hole in pg_wal for the end.
func (r *Rebuilder) unrecordedPages(ctx context.Context) ([]server.PageAhead, error) {
	start, err := r.opts.Home.ReadStart(ctx, r.opts.Data)
	if err != nil {
		return nil, err
	}
	return r.opts.Replica.PagesBeyond(ctx, max(start.Checkpoint, start.Reached))
}

// undoUnrecorded deals with those of the pages that a rewind has left. One that the source has never written is made blank, as it is there.
// The build of an index leaves such pages with no hole, since it writes inner pages out of order. Any other is an error.
func (r *Rebuilder) undoUnrecorded(ctx context.Context, source *Source, ahead []server.PageAhead) error {
	const isBlank = `select btrim(pg_read_binary_file(convert_from(decode('%x', 'hex'), 'UTF8'), %d, %d), decode('00', 'hex')) = ''`
	for _, page := range ahead {
		kept, err := r.opts.Home.StillHas(r.opts.Data, page)
		if err != nil {
			return err
		} else if !kept {
			continue
		}
		row, err := source.ask(ctx, fmt.Sprintf(isBlank, page.Name, int64(page.Block)*server.PageSize, server.PageSize))
		if err != nil || row[0] != "t" {
			return errors.Join(fmt.Errorf("pg_rewind has missed block %d of %s, whose record pg_wal has lost", page.Block, page.Name), err)
		}
		if err := r.opts.Home.Blank(r.opts.Data, page); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rebuilder) serverWAL() string { return r.opts.Home.Path(filepath.Join(r.opts.Data, "pg_wal")) }
