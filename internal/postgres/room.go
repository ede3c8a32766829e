package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/access"
	"cellmend/internal/postgres/port"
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
	e.room.Run(ctx, primary, e.home.Lull.Rounds(server.RoomLoop, 0), e.opts.Log)
}

func (p roomPrimary) FreeSpace() (uint64, error) { return p.e.opts.FreeSpace(p.e.home.Name()) }

func (p roomPrimary) Log() (log room.Log) {
	e := p.e
	e.get(func() { log.SegmentSize, log.End = e.ledger.SegmentSize, e.end })
	log.Written = max(log.End, e.commits.Written())
	mark := e.archive.Mark()
	log.Unarchived, log.Archives = mark.Segment, mark.Kept()
	return log
}

func (p roomPrimary) Row(ctx context.Context, sql string) ([]string, error) {
	return p.e.session.Row(ctx, sql)
}

func (p roomPrimary) Checkpoint(ctx context.Context) error {
	_, err := p.checkpoints.Row(ctx, "checkpoint")
	return err
}

func (p roomPrimary) Changed() {
	_ = p.e.opts.Sched.Enter(p.e.acknowledge) // it fails only if the guard has stopped
	p.e.announce(func() {})
}

// spiller is the engine as a child.Spiller.
type spiller struct {
	e       *Engine
	process *server.Process
}

func (s spiller) FreeSpace() (uint64, error) { return s.e.opts.FreeSpace(s.e.home.Name()) }
func (s spiller) Spilled() map[int]uint64    { return s.e.home.Spills(currentData) }
func (s spiller) Cancel(backend int) bool    { return s.process.CancelStatement(backend) }

// reportRoom adds to a primary's state what is filling its disks.
func (r reporter) reportRoom(state *engine.State) {
	why, holds := r.e.room.Trouble()
	if state.Report(engine.FillingDisk, why); holds {
		state.Report(engine.OutOfRoom, why)
		state.Alerts = append(slices.Clip(state.Alerts), why)
	}
}

// checkRoom refuses a client that could only write more while the disks are nearly full.
func (p portReplica) checkRoom(ctx context.Context, client port.Client) error {
	if !p.e.room.Bars() || !p.isKnownRole(ctx, client, "not rolsuper and not rolreplication") {
		return nil
	}
	return errors.New("this shard's disks are nearly full of WAL that must be kept, so it admits only superusers and roles with REPLICATION: " +
		"cellmend faults names the replication slot or the archive that needs it")
}

// isKnownRole reports whether a client's role meets a condition on pg_authid. After a failure it does not, so that none keeps the operator out.
func (p portReplica) isKnownRole(ctx context.Context, client port.Client, condition string) bool {
	user, _ := access.LoginNames(client)
	const query = server.Briefly + `select 1 from pg_authid where textsend(rolname) = '\x%x' and %s`
	row, _ := p.e.access.AskForLogin(ctx, fmt.Sprintf(query, user, condition))
	return row != nil
}

// noteRoom takes a measure of the disk. The caller holds mu.
func (h housekeeper) noteRoom(free uint64) {
	e := h.e
	if !e.leading {
		// A promotion puts the WAL that the slots need back into pg_wal, so the room for that is not free.
		removed := e.server.Redo - min(e.server.Redo, server.KeptWAL)
		free -= min(free, uint64(removed-e.slots.Offer().Set.Bound(removed)))
	}
	e.room.Measure(free, e.end, min(cmp.Or(e.server.flushed, e.end), e.end))
}
