package postgres

import (
	"context"
	"errors"
	"fmt"

	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// readyForReplay checks the stopped server's data, and removes from it what would mislead its recovery.
// It returns the search for clones, which goes on as the server is fed.
func (e *Engine) readyForReplay(ctx context.Context) (*wal.Clones, error) {
	start, err := e.home.ReadStart(ctx, currentData)
	if err != nil {
		return nil, err
	}
	for {
		v := e.look()
		clones, err := e.fitToLog(ctx, v, start)
		if e.unchanged(v) == nil || ctx.Err() != nil {
			return clones, err
		}
	}
}

func (e *Engine) fitToLog(ctx context.Context, v view, start server.Start) (*wal.Clones, error) {
	if start.Redo < v.log.Start() {
		return &wal.Clones{At: v.exposed}, nil // the server has that WAL itself, or the feed finds that it is gone
	}
	clones := &wal.Clones{At: start.Redo}
	made, err := e.readClones(ctx, v.log, clones, v.exposed, v.exposed)
	if v.Data != sound {
		// Its checkpoint may have been in the tail that was cut, and so may a change to a template.
		if errors.Is(err, wal.ErrInvalid) {
			err = nil
		}
		if clones.Committed() {
			err = fmt.Errorf("%w: %w", integrity.ErrUnfit, errCloneSpoiled)
		}
		return clones, err
	}
	checkpoint, unread := v.log.Checkpoint(start.Checkpoint, v.end)
	switch err = errors.Join(err, unread); {
	case errors.Is(err, wal.ErrInvalid):
		return nil, fmt.Errorf("%w, which can't be replayed from its checkpoint at %s: %w", integrity.ErrUnfit, start.Checkpoint, err)
	case err != nil:
		return nil, err
	case checkpoint.Redo != start.Redo || start.Timeline != 0 && checkpoint.Timeline != start.Timeline:
		return nil, fmt.Errorf("%w, which has another checkpoint at %s", integrity.ErrUnfit, start.Checkpoint)
	case start.Reached > v.end || start.Reached != 0 && start.ReachedTimeline < v.eraAt(start.Reached).Timeline:
		return nil, fmt.Errorf("%w, which lacks timeline %d up to %s", integrity.ErrUnfit, start.ReachedTimeline, start.Reached)
	}
	if made != 0 {
		fed, err := v.SegmentSize.ChangesAfter(e.home.Path(serverWALDir), clones.At)
		if fed {
			err = fmt.Errorf("%w: %w, at %s", integrity.ErrUnfit, errCloneSpoiled, made)
		}
		if err != nil {
			return nil, err
		}
	}
	return clones, e.home.DropLaterPrepared(currentData, checkpoint.NextTransaction)
}

// hasReplayedOwnWAL reports whether a server that has replayed up to at has no change left in its pg_wal.
func (e *Engine) hasReplayedOwnWAL(at wal.LSN) (bool, error) {
	more, err := e.look().SegmentSize.ChangesAfter(e.home.Path(serverWALDir), at)
	return err == nil && !more, err
}

// rewindable reports whether pg_rewind would find every change that the stopped server's data may have. It reads the WAL only
// as far as the control file says. A primary that died before its first checkpoint has written pages far beyond that.
func (e *Engine) rewindable(ctx context.Context) bool {
	start, err := e.home.ReadStart(ctx, currentData)
	var whole bool
	if err == nil {
		whole, err = e.hasReplayedOwnWAL(max(start.Checkpoint, start.Reached))
	}
	if !whole {
		e.opts.Log.Warn("the server's data is not rewound, since it may have changes that pg_rewind would miss", "error", err)
	}
	return whole
}
