package postgres

import (
	"context"
	"strings"

	"cellmend/internal/postgres/wal"
)

// openTransactions is how many transactions a server can have open, each with an ID that no record has yet.
// A standby's settings are at least its primary's, apart from the few workers of autovacuum.
const openTransactions = `select sum(setting::int) from pg_settings
	where name in ('max_connections', 'max_worker_processes', 'max_wal_senders', 'autovacuum_max_workers')`

// passOverTransactions has a server that was just promoted abort every ID that a client may have heard from an
// earlier primary, and that the log lacks. It would otherwise give one out again, and pg_xact_status would tell
// that client of another's commit. No client has heard of an ID in a stride whose first record had no write quorum.
func (e *Engine) passOverTransactions(ctx context.Context) error {
	// The probes share the session, and take their turns between batches.
	const batch = 128
	var open int
	err := e.askNumbers(ctx, openTransactions, &open)
	for left := wal.Stride + open; left > 0 && err == nil; left -= batch {
		_, err = e.session.Row(ctx, strings.Repeat("begin; select pg_current_xact_id(); rollback;", min(left, batch)))
		e.advance()
	}
	return err
}
