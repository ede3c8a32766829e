package postgres

import (
	"context"
	"slices"

	"cellmend/api"
	"cellmend/internal/guard"
	"cellmend/internal/postgres/server"
)

var _ guard.LocalKeeper = (*Engine)(nil)

// Unshared implements guard.LocalKeeper.
func (e *Engine) Unshared() *api.Unshared {
	unshared := new(api.Unshared)
	e.opts.Sched.Outside(func() {
		ctx, cancel := context.WithTimeout(e.life, 4*probeTimeout)
		defer cancel()
		var leading, suspended bool
		e.get(func() { leading, suspended = e.leading, e.relaying.suspended })
		// A successor that does not archive must hear that the archive is given up, or it would keep the WAL until commits wait.
		if leading && !suspended {
			_ = e.archive.NoteEnding(ctx) // it has an alert for that
		}
		settings, _ := e.home.Overrides(currentData)
		var expendable []string
		if leading && !suspended && len(settings) > 0 {
			expendable = e.expendable(ctx)
		}
		for name, value := range settings {
			if !slices.Contains(expendable, name) && name != server.ExpendableSetting {
				unshared.Settings = append(unshared.Settings, settingDigest(name, value))
			}
		}
		// A replica that does not archive has an alert of its own, and the others keep the WAL meanwhile.
		if !leading && e.archivesNothing(ctx) {
			unshared.Settings = append(unshared.Settings, "archive_mode", "archive_command", "archive_library", "archive_timeout")
		}
		if slices.Sort(unshared.Settings); leading {
			unshared.Loss = e.unlogged.Objection(ctx)
		}
	})
	return unshared
}

func (e *Engine) archivesNothing(ctx context.Context) bool {
	row, err := e.session.Row(ctx, "show archive_mode")
	return err == nil && row[0] == "off"
}

// expendable logs in anew, since only a new session has what ALTER ROLE has set.
func (e *Engine) expendable(ctx context.Context) []string {
	session := e.home.NewSession()
	defer session.Close()
	row, err := session.Row(ctx, "select current_setting('"+server.ExpendableSetting+"', true)")
	if err != nil {
		return nil
	}
	return server.ExpendableWords(row[0])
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
	e.get(func() { primary = e.server.promoted && e.disk == api.Disk_DISK_OK })
	if primary && e.life.Err() == nil && len(e.home.UnloggedDatabases(currentData)) > 0 {
		e.leadership.stop()
		e.shutDown()
	}
}
