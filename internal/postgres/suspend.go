package postgres

import (
	"context"

	"cellmend/internal/engine"
)

// Suspend implements engine.Engine. The server runs on, but the log takes nothing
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
