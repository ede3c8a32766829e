package postgres

import (
	"context"
	"errors"
	"path/filepath"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/slots"
	"cellmend/internal/postgres/wal"
)

// slotsReplica is the engine as a slots.Replica.
type slotsReplica struct{ e *Engine }

func newSlotKeeper(e *Engine) *slots.Keeper {
	return slots.NewKeeper(slots.Options{
		Replica: slotsReplica{e}, Home: e.home, Session: e.session, Data: currentData, Log: e.opts.Log,
	})
}

func (r slotsReplica) View() (v slots.View) {
	e := r.e
	e.get(func() {
		if e.ledger != nil {
			v = e.view().forSlots()
			v.Commit, v.Leading, v.Standby = e.commit, e.leading, e.server.Up && !e.server.Promoted && !e.leading
		}
	})
	return v
}

// forSlots leaves out what only a running engine knows.
func (v view) forSlots() slots.View {
	stored := slots.View{Stored: v.Stored, Log: v.log, End: v.end, Followed: v.Followed}
	if len(v.Eras) > 1 {
		stored.FirstTerm = v.Eras[1].Begin
	}
	return stored
}

func (r slotsReplica) Amend(change func(*slots.Stored)) error {
	return r.e.amend(func(l *ledger) { change(&l.Stored) })
}

func (r slotsReplica) AtLogEnd(note func(wal.LSN)) { r.e.get(func() { note(r.e.end) }) }

func (r slotsReplica) AwaitQuorum(ctx context.Context, flush bool) error {
	if flush {
		if err := r.e.commits.Flush(ctx); err != nil {
			return err
		}
	}
	return r.e.commits.AwaitFlushed(ctx)
}

func (r slotsReplica) UnlessChanging(work func() error) error {
	if !r.e.changing.TryLock() {
		return nil
	}
	defer r.e.changing.Unlock()
	return work()
}

func (r slotsReplica) Changed() { r.e.announce(func() {}) }

// soundRecords reads the log, and the server's pg_wal where the log is damaged.
func (v view) soundRecords(home *server.Home) slots.Records {
	const run = 1 << 20
	return func(after wal.LSN) ([]byte, error) {
		records, err := v.log.Records(after, v.end, run)
		// A timeline's first segment also has the records before it, so each timeline that ends after the position may have them.
		for eras, until := v.opened(), v.end; err != nil && len(eras) > 0 && until > after; eras = eras[:len(eras)-1] {
			era := eras[len(eras)-1]
			files := wal.Files{Dir: home.Path(serverWALDir), Size: v.SegmentSize, Timeline: era.Timeline}
			// A recycled file has old records that look sound.
			if written, _ := files.HasPage(after); written { // a page that can't be read is of no use either
				records, err = files.Records(after, until, run)
			}
			// What an earlier timeline's file has past this point is no part of the log.
			until = min(until, era.Begin)
		}
		return records, err
	}
}

// restoreSlotWAL puts back into pg_wal the whole segments before a position that the slots need, and that the server has removed or never had.
func (v view) restoreSlotWAL(home *server.Home, set *slots.Set, to wal.LSN, restored func(name string) error) error {
	size := wal.LSN(v.SegmentSize)
	for at := v.SegmentSize.Floor(max(v.log.Start(), set.Bound(to))); at+size <= min(to, v.end); at += size {
		// Decoding reads a segment under the name of the last timeline in it.
		name := wal.Files{Size: v.SegmentSize, Timeline: v.eraAt(at + size).Timeline}.Name(at)
		path := filepath.Join(serverWALDir, name)
		if present, err := home.Exists(path); err != nil {
			return err
		} else if present {
			continue
		}
		content, err := v.log.Read(at, at+size)
		if err != nil || len(content) < int(size) {
			return errors.Join(errors.New("the log lacks "+path), err)
		}
		if err := home.Put(path, content); err != nil {
			return err
		}
		if err := restored(name); err != nil {
			return err
		}
	}
	return nil
}
