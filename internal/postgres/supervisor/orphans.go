package supervisor

import (
	"context"
	"fmt"
	"strings"
	"time"

	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/server"
)

// orphanedAfter is how long a primary has had no write quorum by when its port has dropped its clients.
const orphanedAfter = 2 * commitgate.ConfirmTimeout

// endOrphans ends the backends of dropped clients if a session of the guards' waits for a lock. A commit keeps its locks until it has a write quorum,
// which may need a replica that must log in to be rebuilt. The port shows such a commit to nobody until it has its quorum.
func (w *watch) endOrphans() {
	if !w.Replica.Snapshot().Unserved || w.served.IsZero() {
		w.served = time.Now()
	}
	if time.Since(w.served) < orphanedAfter || !w.Process.GuardWaitsForLock() {
		return
	}
	w.served = time.Now()
	if ended := w.Process.EndClients(); ended > 0 {
		w.Log.Warn("with no write quorum, a lock held up the guards' sessions, so those of dropped clients were ended", "sessions", ended)
	}
}

// endSessionsQuery is needed since a session whose client has left goes on until its statement ends.
const endSessionsQuery = `select count(pg_terminate_backend(pid)) from pg_stat_get_activity(null)
	where backend_type in ('client backend', 'walsender') and usesysid <> session_user::text::regrole and pid <> all ('{%s}')`

// EndSessions ends every client's session but the spared processes, through a session of the guard's.
func EndSessions(ctx context.Context, session *server.Session, spared ...uint32) error {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(spared), "[]"), " ", ",")
	_, err := session.Row(ctx, server.Briefly+fmt.Sprintf(endSessionsQuery, list))
	return err
}
