package postgres

import (
	"context"
	"errors"
	"path/filepath"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/slots"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// slotsReplica is the engine as a slots.Replica.
type slotsReplica struct{ e *Engine }

func newSlotKeeper(e *Engine) *slots.Keeper {
	return slots.NewKeeper(slots.Options{
		Replica: slotsReplica{e}, Home: e.home, Session: e.session, Data: currentData, Beside: current, Log: e.opts.Log,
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

// plantSlots gives a standby that is about to be promoted its shard's slots, which takes a restart. The caller holds changing.
func (e *Engine) plantSlots(ctx context.Context) error {
	v := e.look()
	set := v.slots.Set
	if set == nil {
		return nil
	}
	if err := e.awaitReplay(ctx, v.end); err != nil || !e.slots.NeedsPlanting() {
		return err
	}
	if err := e.slots.Mappings.Tend(set); err != nil {
		return err
	}
	e.shutDown()
	// The last probe may be from before much of the replay, and the shutdown may have removed that WAL.
	start, err := e.home.ReadStart(ctx, currentData)
	if replayed := max(start.Checkpoint, start.Reached); err == nil {
		err = v.restoreSlotWAL(e.home, set, replayed, func(string) error { e.get(func() { e.steps++ }); return nil })
	}
	if err == nil {
		err = e.slots.Plant()
	}
	return errors.Join(err, e.standBy())
}

// awaitReplay waits until the server has replayed the log, so that its shutdown makes the latest restartpoint. Replay makes the
// slots' mapping files. And to replay older WAL again can invalidate a slot, or spoil a clone. If replay is stuck, the promotion finds that out.
func (e *Engine) awaitReplay(ctx context.Context, end wal.LSN) error {
	if err := e.awaitServer(ctx, func() bool { return e.server.Up || e.server.Closed }); err != nil {
		return err
	}
	// One record can take long, as a clone's does on a slow disk. So replay is given up on only if there is a reason for it to stand still.
	err := e.awaitServer(ctx, func() bool {
		s := &e.server
		return s.Replayed >= end || !s.Up || s.Paused || s.Conninfo != server.Conninfo
	})
	if ctx.Err() != nil {
		return err
	}
	limited, cancel := sched.WhileAdvancing(ctx, supervisor.IdleLimit, e.promotionProgress)
	defer cancel()
	_ = e.awaitServer(limited, func() bool { return e.server.Replayed >= end })
	return nil
}

// shutDown stops the server cleanly, so that its next start has no files to sync, and the least WAL to replay.
func (e *Engine) shutDown() {
	// The shutdown gives up by itself if it hangs, so until it ends it counts as progress.
	var ticker task
	ticker.start(e.life, func(ctx context.Context) {
		for sched.Rest(ctx, supervisor.ProbeEvery) {
			e.get(func() { e.steps++ })
		}
	})
	defer ticker.stop()
	e.get(func() { e.server.parting = true })
	e.supervision.stop()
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
