package postgres

import (
	"context"
	"errors"
	"time"

	"cellmend/internal/engine"
)

// openingQuery gives a term that keeps the server its first entry, in case no session has one waiting.
const openingQuery = `select set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'cellmend', 'term')`

// Suspend implements guard.Engine. The server runs on, but the log takes nothing
// more from it, so its commits wait, and the port holds every other answer. A
// server that is unwell is stopped instead, since a new start may cure it.
func (e *Engine) Suspend() error {
	var in *intake
	unusable := e.State().Why(engine.Unusable) != ""
	e.set(func() {
		if e.leading && e.server.fault == "" && e.relaying.relay != nil && !unusable {
			in, e.relaying.suspended = e.relaying.intake, true
		}
	})
	if in == nil {
		return e.Yield()
	}
	err := e.change("suspending the primary", func() error {
		in.flushed() // waits for an append that began before the suspension
		ctx, cancel := context.WithTimeout(e.life, e.t.Lead())
		defer cancel()
		return e.awaitServer(ctx, func() bool { return e.durable() == e.end })
	})
	if err != nil {
		e.opts.Log.Warn("the server is stopped instead", "error", err)
		return e.Yield()
	}
	return nil
}

// resume opens a term on the timeline of a suspended primary. Whatever its server
// has written meanwhile is the new term's, and needs that term's write quorum.
func (e *Engine) resume(ctx context.Context, term uint64) error {
	v := e.look()
	kept := era{Term: term, Timeline: v.eraAt(v.end).Timeline, Begin: v.end, Kept: true}
	if err := e.amend(func(l *ledger) { l.Eras = append(l.erasUpTo(v.end), kept) }); err != nil {
		return err
	}
	e.set(func() { e.relaying.suspended, e.relaying.resumed = false, time.Now() })
	_, err := e.session.Row(ctx, openingQuery)
	return errors.Join(err, e.awaitServer(ctx, func() bool { return err != nil || e.durable() > kept.Begin }))
}
