package postgres

import (
	"context"
	"fmt"
	"strings"

	"cellmend/internal/postgres/wal"
)

// openTransactions is how many transactions a server can have open, each with up to unloggedIDs that no record has yet.
// A standby's settings are at least its primary's, apart from the few workers of autovacuum.
const openTransactions = `select sum(setting::int) from pg_settings
	where name in ('max_connections', 'max_worker_processes', 'max_wal_senders', 'autovacuum_max_workers')`

// unloggedIDs is PGPROC_MAX_CACHED_SUBXIDS: a transaction that writes no WAL logs its subtransactions' IDs only once it has so many.
const unloggedIDs = 64

// abortLoop is several times quicker than as many statements.
const abortLoop = `do $$ begin for n in 1..%d loop perform pg_current_xact_id(); rollback; end loop; end $$`

// passOverTransactions has a server that was just promoted abort every ID that a client may have heard from an
// earlier primary, and that the log lacks. It would otherwise give one out again, and pg_xact_status would tell
// that client of another's commit. No client has heard of an ID in a stride whose first record had no write quorum.
func (e *Engine) passOverTransactions(ctx context.Context) error {
	// The probes share the session, and take their turns between batches.
	const batch = 128
	var open int
	err := e.askNumbers(ctx, openTransactions, &open)
	for left := wal.Stride + open*unloggedIDs; left > 0 && err == nil; left -= batch {
		// A database may have dropped the language.
		if _, err = e.session.Row(ctx, fmt.Sprintf(abortLoop, min(left, batch))); err != nil {
			_, err = e.session.Row(ctx, strings.Repeat("begin; select pg_current_xact_id(); rollback;", min(left, batch)))
		}
		e.advance()
	}
	return err
}
