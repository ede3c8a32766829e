package postgres

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// sendUntil sends messages, and reads the answers up to the first of type M.
func sendUntil[M pgproto3.BackendMessage](t *testing.T, conn *pgconn.PgConn, messages ...pgproto3.FrontendMessage) {
	t.Helper()
	for _, message := range messages {
		conn.Frontend().Send(message)
	}
	must(t, conn.Frontend().Flush())
	for found := false; !found; {
		answer, err := conn.ReceiveMessage(t.Context())
		must(t, err)
		_, found = answer.(M)
	}
}

// libpq sends a Sync before the data of such a COPY. If that fails, the session can't give up its backend until its next command.
func TestASessionThatIdlesAfterAFailedCopyHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	a, _, _, _ := newPooledPair(t, "cellmend.pool_wait=2s")
	copier, other := a.pooled(""), a.pooled("")
	sendUntil[*pgproto3.CopyInResponse](t, copier, &pgproto3.Parse{Query: "copy t from stdin"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
	sendUntil[*pgproto3.ReadyForQuery](t, copier, &pgproto3.CopyFail{Message: "the file is gone"}, &pgproto3.Sync{})
	for i, conn := range []*pgconn.PgConn{other, copier, other} {
		if got := outcome(t, conn, "select 'served'"); got != "served" {
			t.Errorf("request %d after the COPY got %s", i, got)
		}
	}
	a.onceOpen("the backend is no longer pinned", func() bool { return a.poolStats().Pinned == 0 })
}
