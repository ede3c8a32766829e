package supervisor

import (
	"time"

	"cellmend/internal/cpu"
)

// glance reports whether a routine probe can be left out, since the kernel and the WAL that passes through the guard show that
// the server is well. A probe costs ten times as much.
func (w *watch) glance(routine bool) (well bool) {
	last := w.glanced
	w.glanced = w.Replica.Snapshot()
	now, promoted := w.glanced, w.status.Promoted
	switch {
	case !routine || !w.calm || w.uncataloged:
		return false
	case !now.steady(promoted) || time.Since(w.status.Asked) > calmProbeEvery-glanceEvery/2:
		return false
	case promoted && now.Commit == last.Commit && w.Process.HasClients():
		return false // only the server can say whether their commits wait
	case !promoted && now.Applied < last.expected():
		return false
	}
	return cpu.WaitsForSockets(w.Process.PID()) && cpu.WaitsForSockets(w.Session.PID())
}

func (w *watch) glanceEvery() time.Duration {
	if w.status.Promoted || w.Process.HasClients() {
		return glanceEvery
	}
	return unusedGlanceEvery
}
