package postgres

import (
	"context"
	"errors"
	"path/filepath"

	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// Lead implements engine.Engine. A standby's sessions end, and a kept primary's wait for the term's write quorum.
func (e *Engine) Lead(term uint64) error {
	record := e.gate.Status().GetRecord()
	return e.change("promoting the server", func() error {
		var suspended bool
		e.get(func() { suspended = e.relaying.suspended })
		p := &promotion{e: e, term: term, waived: record.GetCause() == shard.WaivedCause, from: e.look()}
		if p.from.ledger == nil || p.from.Led != suspended || p.from.Data != sound {
			return errors.New("it has no data that is ready")
		}
		p.lossy = p.from.position(p.from.end).Term < shard.LastBreak(record)
		ctx, cancel := sched.WhileAdvancing(e.life, e.t.Lead(), p.progress)
		defer cancel()
		open := p.promote
		if suspended {
			open = p.resume
		}
		err := open(ctx)
		if err != nil {
			e.front.Drop() // before the answers that it holds back could pass for a standby's
			e.set(func() { e.leading = false })
			e.front.Drop()
			err = errors.Join(err, context.Cause(ctx), e.demote())
		}
		return err
	})
}

// advance counts a step of a promotion as progress. On a slow disk, its steps together take longer than it may stand still.
func (e *Engine) advance() { e.get(func() { e.steps++ }) }

// Yield implements engine.Engine. A primary's server can't become a standby
// while it runs, so it is stopped, and recovers in the background.
func (e *Engine) Yield() error {
	var led bool
	if e.get(func() { led = e.ledger != nil && e.ledger.Led }); led {
		e.front.Drop() // before the answers that it holds back could pass for a standby's
	}
	e.set(func() {
		e.leading = false
		// A term change may need the server, and while it keeps trying no repair can start that.
		if !led && e.server.fault == supervisor.Exited {
			e.server.fault = ""
		}
	})
	if !led {
		return nil
	}
	e.front.Drop()
	return e.change("stopping the primary's server", e.demote)
}

func (e *Engine) demote() error {
	e.recovery.stop()
	e.leadership.stop()
	if v := e.look(); !v.Led && v.Data == sound {
		return nil // it never left recovery
	}
	e.supervision.stop()
	return e.standBy()
}

// standBy starts the stopped server as a standby.
func (e *Engine) standBy() error {
	var stopped serverState
	if v := e.look(); v.Led {
		if err := e.closeTerm(v); err != nil {
			return err
		}
		stopped.deposal = e.look().deposal()
	}
	e.set(func() { e.server, e.restart = stopped, notRestarting })
	e.supervision.start(e.life, runner{e}.supervise)
	return nil
}

// closeTerm has the log take every record that the server wrote as a primary, since its data may reflect any of them.
// But a server that someone started by hand has written records of its own, where the followers may have others.
func (e *Engine) closeTerm(v view) error {
	written, foreign := stoppedWAL(e.home, v), e.home.RanByHand(currentData)
	var run lastRun
	var err error
	if foreign {
		e.opts.Log.Error("a server was started by hand on this data, which will be replaced")
	} else if run, err = (runner{e}).refill(v); err != nil {
		return err
	}
	if err := v.log.Sync(); err != nil {
		return err
	}
	end := v.log.End()
	e.set(func() { e.end, e.replayLimit, e.relaying = end, end, relaying{} })
	e.rebuilder.NoteTermEnd(e.life)
	if err := e.settings.EndTerm(); err != nil {
		e.opts.Log.Warn("an ALTER SYSTEM that the failover has lost may stay on this replica", "error", err)
	}
	// Data that is gone shows in the supervisor, and leaves the log usable.
	unsignalled := e.home.Put(filepath.Join(currentData, standbyFile), nil)
	if err := errors.Join((walDir{e.home.Dir}).dropUnfinished(written, end), unsignalled); err != nil {
		e.opts.Log.Error("the server can't be made a standby yet", "error", e.checkSync(err))
	}
	return e.amend(func(l *ledger) {
		l.LastRun = run
		if l.Led, l.Sealed, l.Eras, l.Unsignalled = false, end, l.erasUpTo(end), unsignalled != nil; foreign {
			l.Data = lost
		}
	})
}

// serverWAL is the server's own pg_wal.
func (e *Engine) serverWAL(timeline uint32) wal.Files {
	return wal.Files{Dir: e.home.Path(serverWALDir), Size: e.look().SegmentSize, Timeline: timeline}
}
