package postgres

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/delay"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/wal"
)

const (
	// delayFile is beside the data that it describes, so a whole copy leaves it behind.
	delayFile = current + "/delay"
	// shortenedFor is how long the alert outlasts its cause.
	shortenedFor = 10 * time.Minute
	shortened    = "its delay has been cut short, since the log that it holds back would fill its disk: give it more room, or a shorter delay"
)

// delaying is a delayed replica's state. The engine's mu guards it.
type delaying struct {
	// schedule is nil unless the replay limit is being held back. It changes under saving too.
	schedule    *delay.Schedule
	shortenedAt time.Time
}

// delayer holds the replay limit back by the declared delay.
type delayer struct{ e *Engine }

func (v view) mark(end wal.LSN) delay.Mark {
	return delay.Mark{End: end, Term: v.TermAt(end), At: time.Now().Round(0)}
}

func (v view) has(m delay.Mark) bool { return m.End <= v.end && v.TermAt(m.End) == m.Term }

// resume takes up the stored schedule. Without one the server may have been fed all of the log, so the delay begins again.
// The caller holds saving, and no server runs.
func (d delayer) resume() error {
	e := d.e
	e.get(func() { e.delaying = delaying{} })
	v, stored := e.look(), new(delay.Schedule)
	content, err := e.home.ReadFile(delayFile)
	if err == nil {
		err = sealed.Decode("the schedule of the delay", content, stored)
	}
	if v.ledger == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, sealed.ErrDamaged) {
		return nil
	}
	if err == nil && stored.Due.End != 0 && v.has(stored.Due) {
		e.access.NoteChange(v.end) // any of the log that waits may change who can log in
		e.set(func() { e.delaying.schedule, e.replayLimit = stored, stored.Due.End })
	}
	return err
}

// tend begins, advances or ends the delay.
func (d delayer) tend() error {
	e := d.e
	declared := e.settings.Declared()
	wanted := time.Duration(declared.GetDelayMs()) * time.Millisecond
	if declared.GetRevision() == 0 {
		return nil // a declaration that was lost must not end the delay
	}
	if wanted == 0 || !(rebuiltReplica{e}).Snapshot().Sound {
		return d.end()
	}
	horizon, stopped := accessReplica{e}.Horizon()
	free, err := e.opts.FreeSpace(e.home.Name())
	if stopped != nil || err != nil {
		return err
	}
	e.saving.Lock()
	defer e.saving.Unlock()
	var old, next *delay.Schedule
	e.get(func() {
		switch v := e.view(); {
		case v.ledger == nil || v.Data != sound:
		case e.delaying.schedule != nil:
			// The log that waits may take as much of the disk as it leaves free, since other replicas need that too.
			var early bool
			old = e.delaying.schedule
			if next, early = old.Next(delay.Facts{Committed: v.mark(e.commit), Delay: wanted, Room: free, InLog: v.has}); early {
				e.delaying.shortenedAt = time.Now()
			}
		case e.server.Up && horizon.Commit > 0 && e.commit >= wal.LSN(horizon.Commit):
			// New data may need more log before its server opens, so the delay begins only now.
			next = &delay.Schedule{Due: v.mark(e.replayLimit)}
			e.delaying.schedule = next
		}
	})
	if next == old {
		return nil
	}
	if err := e.home.Put(delayFile, sealed.Encode(next)); err != nil {
		return err
	}
	e.set(func() {
		// A cut that waits for saving has already lowered the commit.
		e.delaying.schedule, e.replayLimit = next, max(e.replayLimit, min(next.Due.End, e.commit))
	})
	return nil
}

// end lets the server have all that is committed.
func (d delayer) end() error {
	e := d.e
	var held bool
	if e.get(func() { held = e.delaying.schedule != nil }); !held {
		return nil
	}
	e.saving.Lock()
	defer e.saving.Unlock()
	if err := e.home.Put(delayFile, sealed.Encode(delay.Schedule{})); err != nil {
		return err
	}
	e.set(func() { e.delaying, e.replayLimit = delaying{}, max(e.replayLimit, e.commit) })
	return nil
}

// report keeps the log that waits from counting as a backlog or a stall. The caller holds mu.
func (d delayer) report(state *engine.State) {
	e, s := d.e, &d.e.server
	if e.delaying.schedule == nil {
		return
	}
	state.Due = uint64(e.replayLimit)
	if s.Up {
		state.Backlogged = s.HeldUp || e.replayLimit > s.Replayed+maxBacklog
	}
	if time.Since(e.delaying.shortenedAt) < shortenedFor {
		state.Alerts = append(slices.Clip(state.Alerts), shortened)
	}
}
