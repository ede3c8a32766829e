package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// A primary's data may reflect any record that its server has synced, so the log takes them all once that server has stopped.
// But pg_wal may have lost some, and a hole there looks just like its end. The data would then keep changes that no other replica has.
// So the files count as damaged if the WAL is known to have gone further, and are otherwise read before any server starts on them.
// See journal/holes-in-the-wal.md.

// lastRun is how a primary's server left its data. It is zero for data that no primary has had since it was copied or rewound.
type lastRun struct {
	// End is where the log ended, once it had all that pg_wal could give it.
	End   wal.LSN      `json:"end"`
	Flush server.Flush `json:"flush,omitzero"`
	// Unchecked says that the files have yet to be read for pages beyond End.
	Unchecked bool `json:"unchecked,omitempty"`
}

func holeAt(end wal.LSN) string { return fmt.Sprintf("its pg_wal has lost the records after %s", end) }

// refill has the log take the records that a stopped primary's server wrote. The caller must store the result in the ledger.
func (r runner) refill(v view) (lastRun, error) {
	e, written := r.e, stoppedWAL(r.e.home, v)
	if err := v.log.Refill(written); err != nil {
		return lastRun{}, err
	}
	if v.LastRun.Unchecked {
		return v.LastRun, nil // no server has started since
	}
	run, streamed := lastRun{End: v.log.End(), Unchecked: true}, wal.LSN(0)
	e.get(func() { run.Flush, streamed = e.relaying.probed, e.relaying.received })
	hole, err := written.GoesBeyond(run.End, max(run.Flush.To, streamed))
	if hole {
		err = e.files.Distrust(holeAt(run.End))
	}
	return run, err
}

// checkLastRun must come before a server starts on sound data. Once the log has grown, nothing would tell a page that was ahead of it.
func (r runner) checkLastRun(ctx context.Context) error {
	e, v := r.e, r.e.look()
	if v.Data != sound || !v.LastRun.Unchecked {
		return nil
	}
	ahead, err := v.LastRun.pagesAhead(ctx, e.home, v, e.advance)
	if err == nil {
		err = e.files.NoteAhead(ahead)
	}
	if err != nil {
		return fmt.Errorf("looking for pages that are ahead of the log: %w", err)
	}
	return e.amend(func(l *ledger) { l.LastRun.Unchecked = false })
}

func (run lastRun) pagesAhead(ctx context.Context, home *server.Home, v view, step func()) ([]server.PageAhead, error) {
	start, err := home.ReadStart(ctx, currentData)
	if err != nil {
		return nil, err
	}
	// An earlier release, or a plain server, may have replayed more since.
	end := max(run.End, start.Reached)
	pages, err := home.PagesAhead(ctx, currentData, end, run.Flush, step)
	if err != nil || v.log == nil {
		return pages, err
	}
	commit, err := home.CommitAhead(ctx, currentData, end, run.Flush, func(committed func(uint32) bool) (wal.Writers, error) {
		return unfinishedWriters(home, v, start.Redo, committed, func() error { step(); return ctx.Err() })
	})
	return append(pages, commit...), err
}

// unfinishedWriters reads the log from a redo point on, and then whatever only a primary's server has. It returns none if the log
// can't be replayed from there, since a commit may then be in the part that is missing.
// An older transaction shows only in the lists of running ones. If that is marked as committed, the log is searched back for its commit.
func unfinishedWriters(home *server.Home, v view, at wal.LSN, committed func(uint32) bool, step func() error) (wal.Writers, error) {
	writers, listed := wal.Writers{}, wal.Listed{}
	noting := func(also func(wal.SegmentSize, []byte, wal.LSN)) func([]byte) error {
		return func(records []byte) error {
			writers.Note(v.SegmentSize, records, at)
			also(v.SegmentSize, records, at)
			at += wal.LSN(len(records))
			return step()
		}
	}
	end, err := v.log.Walk(at, noting(listed.Note))
	if err != nil || at < v.end {
		return nil, err
	}
	if v.Led && at == v.end {
		if _, err := v.log.WalkBeyond(stoppedWAL(home, v), noting(listed.NoteEnds)); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(listed, func(id uint32, _ bool) bool { return !committed(id) })
	if err = listed.DropEnded(v.log, end, step); errors.Is(err, wal.ErrInvalid) {
		return writers, nil
	}
	maps.Copy(writers, listed)
	return writers, err
}

// stoppedAhead does the same two checks for a replica with no engine, and returns what they find, or "".
func stoppedAhead(ctx context.Context, home *server.Home, v view) (string, error) {
	run := v.LastRun
	if v.Led {
		tail, end, err := stoppedTail(ctx, home, v)
		if err != nil {
			return "", err
		}
		// A server that has gone on with the data, as in a release that was cut short, needs no WAL from before its checkpoint.
		redo, err := ownRedo(ctx, home, v)
		if err == nil && redo > end {
			end, err = tail.Walk(redo, func([]byte) error { return ctx.Err() })
		}
		if err != nil {
			return "", err
		}
		if hole, err := tail.GoesBeyond(end, 0); hole || err != nil {
			return fmt.Sprintf("%v: %s", server.ErrDamaged, holeAt(end)), err
		}
		run = lastRun{End: end, Unchecked: true}
	}
	if v.Data != sound || !run.Unchecked {
		return "", nil
	}
	ahead, err := run.pagesAhead(ctx, home, v, func() {})
	return integrity.DoubtAhead(ahead), err
}
