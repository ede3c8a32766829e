package mysql

import (
	"errors"
	"time"

	"cellmend/internal/mysql/txlog"
	"cellmend/internal/shard"
)

// term is the replica's leadership, from Lead to Yield. It is zero in a follower.
type term struct {
	// marker is the index of the entry that opens it.
	marker uint64
	// promoted says that the server has been, or is being, made writable. It can then follow again only after a restart.
	promoted bool
	// intake is that of the promoted server, once there is one. Suspended says that it waits for the next Lead, and resumed when that came.
	intake    *intake
	suspended bool
	resumed   time.Time
	// restarting says that an earlier server of this term has crashed.
	restarting bool
}

func (t term) leading() bool { return t.marker > 0 }

// Lead implements engine.Engine. It only opens the term. The server gets the inherited entries once the marker has a write
// quorum, since until then they may still be lost. Its watcher then promotes it, and meanwhile the port holds new clients.
func (e *Engine) Lead(number uint64) error {
	return e.change("opening the term", func() error {
		var log *txlog.Log
		var damage string
		if e.get(func() { log, damage = e.log, e.files.damage }); log == nil || damage != "" {
			return errors.New("it has no data that is sound")
		}
		marker := txlog.Entry{Position: shard.Position{Term: number, Index: log.State().End.Index + 1}}
		if err := log.Append(marker.AppendTo(nil)); err != nil {
			return err
		}
		e.announce(func() {
			if e.term.suspended {
				e.term.intake.resume(number)
				e.term.suspended, e.term.resumed = false, time.Now()
			} else if e.run != nil {
				e.run.endService()
				e.run.wake.ring()
			}
			e.term.marker = marker.Index
			e.allowStart()
		})
		return log.Sync()
	})
}

// Yield implements engine.Engine. A primary's server is killed, since any gentler way would commit what waits for a write quorum.
// It dies, and starts again as a follower, in the background.
func (e *Engine) Yield() error { return e.endTerm(term{}) }

// endTerm stops whatever server has led, and leaves the log as it is.
func (e *Engine) endTerm(next term) error {
	var ended term
	e.set(func() {
		if ended, e.term = e.term, next; ended.promoted && e.run != nil {
			e.run.end(errYielded)
			e.run = nil
		}
		// A term change may need the server, and while it keeps trying no repair can start that.
		e.allowStart()
	})
	if ended.intake == nil || ended.suspended {
		return nil
	}
	return e.change("ending the term", ended.intake.suspend)
}

// Suspend implements engine.Engine. The server runs on, but the log takes nothing more from it. So its commits wait,
// and the port holds every other answer, for which the guard confirms no term.
func (e *Engine) Suspend() error {
	var now term
	e.set(func() { e.term.suspended = e.term.intake != nil && e.run != nil; now = e.term })
	if !now.suspended {
		return e.Yield()
	}
	return e.change("suspending the primary", now.intake.suspend)
}
