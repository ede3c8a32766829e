package postgres

import (
	"time"

	"cellmend/internal/postgres/commitgate"
)

// orphanedAfter is how long a primary has had no write quorum by when its port has dropped its clients.
const orphanedAfter = 2 * commitgate.ConfirmTimeout

// endOrphans ends the backends of dropped clients if a session of the guards' waits for a lock. A commit keeps its locks until it has a write quorum,
// which may need a replica that must log in to be rebuilt. The port shows such a commit to nobody until it has its quorum.
func (w *watcher) endOrphans() {
	var unserved bool
	w.e.get(func() { unserved = w.e.leading && !w.e.commits.Serving() && !w.e.relaying.suspended })
	if !unserved || w.served.IsZero() {
		w.served = time.Now()
	}
	if time.Since(w.served) < orphanedAfter || !w.process.GuardWaitsForLock() {
		return
	}
	w.served = time.Now()
	if ended := w.process.EndClients(); ended > 0 {
		w.e.opts.Log.Warn("with no write quorum, a lock held up the guards' sessions, so those of dropped clients were ended", "sessions", ended)
	}
}
