package postgres

import (
	"context"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/supervisor"
)

var _ engine.LocalKeeper = (*Engine)(nil)

// Unshared implements engine.LocalKeeper.
func (e *Engine) Unshared() *api.Unshared {
	unshared := new(api.Unshared)
	e.opts.Sched.Outside(func() {
		ctx, cancel := context.WithTimeout(e.life, 4*supervisor.ProbeTimeout)
		defer cancel()
		var leading, suspended bool
		e.get(func() { leading, suspended = e.leading, e.relaying.suspended })
		// A successor that does not archive must hear that the archive is given up, or it would keep the WAL until commits wait.
		if leading && !suspended {
			_ = e.archive.NoteEnding(ctx) // it has an alert for that
		}
		if leading {
			unshared.Loss = e.unlogged.Objection(ctx)
		}
	})
	return unshared
}

// saveUnlogged shuts a primary's server down cleanly if it has unlogged tables, which any other stop empties. The port has been
// closed. They then outlast a release, though not the replica's next start, which is as a standby.
func (e *Engine) saveUnlogged() {
	// Whatever holds this ends only with the engine's life.
	if !e.changing.TryLock() {
		return
	}
	defer e.changing.Unlock()
	var primary bool
	e.get(func() { primary = e.server.Promoted && e.disk == api.Disk_DISK_OK })
	if primary && e.life.Err() == nil && len(e.home.UnloggedDatabases(currentData)) > 0 {
		e.leadership.stop()
		runner{e}.shutDown()
	}
}
