package postgres

import (
	"cmp"
	"context"

	"cellmend/internal/postgres/room"
	"cellmend/internal/postgres/server"
)

// roomPrimary is the engine as a room.Primary.
type roomPrimary struct {
	e *Engine
	// checkpoints is a session of its own, since the probes would wait behind one.
	checkpoints *server.Session
}

func (e *Engine) keepRoom(ctx context.Context) {
	primary := roomPrimary{e: e, checkpoints: e.home.NewSession()}
	defer primary.checkpoints.Close()
	e.room.Run(ctx, primary, e.opts.Log)
}

func (p roomPrimary) FreeSpace() (uint64, error) { return p.e.opts.FreeSpace(p.e.home.Name()) }

func (p roomPrimary) Log() (log room.Log) {
	e := p.e
	e.get(func() { log = room.Log{SegmentSize: e.ledger.SegmentSize, End: e.end, Commit: e.commit} })
	mark := e.archive.Mark()
	log.Unarchived, log.Archives = mark.Segment, mark.Kept()
	return log
}

func (p roomPrimary) Row(ctx context.Context, sql string) ([]string, error) {
	return p.e.session.Row(context.WithoutCancel(ctx), sql) // a query that is cancelled would cost the shared session
}

func (p roomPrimary) Checkpoint(ctx context.Context) error {
	_, err := p.checkpoints.Row(ctx, "checkpoint")
	return err
}

func (p roomPrimary) HoldChanged() {
	_ = p.e.opts.Sched.Enter(func() { p.e.Commit(0) }) // it fails only if the guard has stopped
}

// noteRoom takes a measure of the disk. The caller holds mu.
func (e *Engine) noteRoom(free uint64) {
	if !e.leading {
		// A promotion puts the WAL that the slots need back into pg_wal, so the room for that is not free.
		removed := e.server.redo - min(e.server.redo, server.KeptWAL)
		free -= min(free, uint64(removed-e.slots.Offer().Set.Bound(removed)))
	}
	e.room.Measure(free, e.end, min(cmp.Or(e.server.flushed, e.end), e.end))
}
