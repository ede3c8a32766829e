package postgres

import (
	"context"

	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/settings"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/readgate"
)

// gateSession reports whether a primary's new session is to have its commits wait at the gate, and not in the server. ctx ends with the session.
// While there may be such sessions, the gate reads what answers wait for from the server's memory. Only their speed depends on that.
func (e *Engine) gateSession(ctx context.Context, client port.Client) bool {
	chosen := func() bool { return settings.GatesCommits(e.settings.ServerSettings()) }
	gated := chosen() && client.Parameters["replication"] == "" && !e.room.Holds() && e.commits.MayPull()
	var in *intake
	if e.get(func() { in = e.relaying.intake }); in == nil {
		return false
	}
	count := func(change int) {
		wanted := chosen()
		e.set(func() {
			if r := &e.relaying; r.intake == in {
				r.gatedSessions += change
				r.gated = r.gatedSessions > 0 || r.gated && wanted
			}
		})
	}
	if !gated {
		count(0)
		return false
	}
	count(1)
	context.AfterFunc(ctx, func() { count(-1) })
	return true
}

// Take implements commitgate.Replica.
func (r gatedReplica) Take(read func(after wal.LSN) ([]byte, error)) error {
	var in *intake
	if r.e.get(func() { in = r.e.relaying.intake }); in == nil {
		return nil
	}
	return r.e.checkSync(in.takeFinished(read))
}

// takeFinished adds records from the server's memory to the log, and syncs the log while the followers sync theirs.
// The stream brings the same records once the server has flushed them, and they are compared then.
func (in *intake) takeFinished(read func(after wal.LSN) ([]byte, error)) error {
	e := in.e
	in.mu.Lock()
	records, err := in.readFinished(read)
	if err != nil {
		in.mu.Unlock()
		return err
	}
	end, offered := in.log.End()+wal.LSN(len(records)), false
	err = in.log.AppendOffering(records, func() {
		defer in.mu.Unlock()
		in.early, offered = append(in.early, records...), true
		in.publish(records, 0)
	})
	if !offered {
		in.mu.Unlock()
	}
	if err == nil {
		e.announceWrite(func() { e.relaying.synced = end })
	}
	return err
}

// readFinished returns the records that may follow the log. They and any that were read early have then been inspected. The caller holds mu.
func (in *intake) readFinished(read func(after wal.LSN) ([]byte, error)) (records []byte, err error) {
	end := in.log.End()
	if len(in.early) <= maxEarly && !in.suspended() {
		records, err = read(end)
	}
	if err == nil {
		err = in.screen(records)
	}
	if err == nil {
		in.inspect(in.early, end-wal.LSN(len(in.early)))
		in.inspect(records, end)
	}
	return records, err
}

// awaitWithRoom is the release for a session that speaks SQL. While the disks are nearly full, the relay acknowledges nothing,
// which holds up no commit that waits at the gate. Its answer is held here instead. Since a SELECT can write too,
// that goes for any answer once the WAL has grown in spite of this.
func (p portReplica) awaitWithRoom(ctx context.Context, answer port.Answer) error {
	e := p.e
	if err := p.awaitRelease(ctx, answer); err != nil || !e.room.Holds() || answer.AltersSystem || answer.Need != readgate.Commit && !e.room.Bars() {
		return err
	}
	var wrote bool
	e.get(func() { wrote = e.relaying.gated && answer.Ticket.Precedes(uint64(e.relaying.changed)) })
	if !wrote {
		return nil
	}
	if err := e.await(ctx, func() bool { return !e.room.Holds() }); err != nil {
		return err
	}
	return p.awaitRelease(ctx, answer) // the lease may have ended meanwhile
}
