package mysql

import (
	"errors"

	"cellmend/api"
)

// restartingDrift keeps the database reported as down during a restart, so that a failover overtakes that whenever one can.
const restartingDrift = "server recovering from a crash"

// restartable is that of engine.State. The caller holds mu.
func (e *Engine) restartable() bool {
	crashed := errors.Is(e.stop.fault, errExited) || errors.Is(e.stop.fault, errHung)
	return crashed && e.run == nil && e.term.leading() && !e.term.suspended && e.files.damage == "" && e.disk == api.Disk_DISK_OK
}

// restarting reports whether a restarted primary's server has yet to take writes. The caller holds mu.
func (e *Engine) restarting() bool { return e.term.restarting && (e.run == nil || !e.run.writable) }

// RestartServer implements engine.Restarter. The server is derived from the log, so it comes back as any new primary's does: it
// starts as a follower, and is promoted once it has applied all that comes before a new marker, and that has a write quorum.
func (e *Engine) RestartServer(number uint64) error {
	var may bool
	if e.get(func() { may = e.restartable() }); !may {
		return nil
	}
	if err := e.endTerm(term{restarting: true}); err != nil {
		return err
	}
	return e.Lead(number)
}
