package script

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/sched"
)

// longestPause bounds the time between two tries for a lock, in lock timeouts. The pause lets the statements that had queued go ahead.
const longestPause = 4

// concurrently matches a statement that builds or drops an index, or detaches a partition, beside the application. It waits for older
// transactions, but no read or write of the table queues behind it, and a timeout would leave it half done.
var concurrently = regexp.MustCompile(`(?is)^` + blank + `*(?:(?:create` + blank + `+(?:unique` + blank + `+)?|drop` + blank + `+)index|reindex\b[^;]*?|` +
	`alter\b[^;]*\bdetach\b[^;]*?)` + blank + `*\bconcurrently\b`)

// surelyBlank is like blank, but never runs from one comment across the text to a later one. It does not match a nested comment.
const surelyBlank = `(?:[\s\v]|--[^\r\n]*[\r\n]|/\*(?:[^*/]|\*+[^*/]|/+[^*/])*\*+/)`

var maintenance = regexp.MustCompile(`(?i)^` + surelyBlank + `*(?:vacuum|analy[sz]e|cluster|reindex)\b`)

// harmlessTwice reports whether it is a statement that may commit as it goes, and that can start afresh wherever it has failed.
func (s *Script) harmlessTwice() bool {
	return maintenance.MatchString(s.SQL) && !concurrently.MatchString(s.SQL)
}

// limitsLockWaits is false too for a script that chooses its own limit.
func (s *Script) limitsLockWaits() bool {
	return s.LockTimeout > 0 && !strings.Contains(strings.ToLower(s.SQL), "lock_timeout") && (!s.NoTransaction || !concurrently.MatchString(s.SQL))
}

// lockWatch cancels a statement that has waited too long for a lock. The server's lock_timeout will not do, because
// EXCEPTION WHEN OTHERS catches that error, in any function or trigger, and the script would count as done with a statement skipped.
// That handler does not catch a cancel.
type lockWatch struct {
	limit   time.Duration
	backend string
	// cancelling is held from a look until its outcome is known, since the script can hear of the cancel first.
	cancelling sync.Mutex
	cancelled  bool
}

// prepare is called on the script's session.
func (w *lockWatch) prepare(in *session) {
	// Autovacuum gives way only to a session that has waited for its deadlock_timeout.
	in.do(fmt.Sprintf("set deadlock_timeout = %d", min(max(w.limit.Milliseconds()/2, 1), 1000)))
	for _, row := range in.ask("select pg_catalog.pg_backend_pid()") {
		w.backend = string(row[0])
	}
}

const cancelWait = `select pg_catalog.pg_cancel_backend(pid) from pg_catalog.pg_locks
	where pid = $1 and not granted and waitstart <= pg_catalog.clock_timestamp() - $2::interval`

// run lasts until ctx ends. It has a session of its own, but only once the script has run for long enough to need it.
func (w *lockWatch) run(ctx context.Context, connect func() (*pgconn.PgConn, error)) {
	every := min(w.limit/2, 100*time.Millisecond)
	for sched.Rest(ctx, w.limit/2) {
		conn, err := connect()
		if err != nil {
			continue
		}
		for own := (&session{ctx: ctx, conn: conn}); own.err == nil && sched.Rest(ctx, every); {
			w.cancelling.Lock()
			w.cancelled = len(own.ask(cancelWait, w.backend, fmt.Sprint(w.limit.Milliseconds(), " ms"))) > 0 || w.cancelled
			w.cancelling.Unlock()
		}
		_ = conn.Close(ctx) // it has changed nothing
	}
}

// explain turns the error of a statement that was cancelled here into that of a lock timeout.
func (w *lockWatch) explain(err error) {
	if said, fromServer := errors.AsType[*pgconn.PgError](err); fromServer && said.Code == queryCanceled {
		w.cancelling.Lock()
		defer w.cancelling.Unlock()
		if w.cancelled {
			said.Code, said.Message = notAvailable, "canceling statement due to lock timeout"
		}
	}
}

const notAvailable, deadlock, queryCanceled = "55P03", "40P01", "57014"

// lockedOut reports whether the server has failed a statement because another transaction had a lock.
func lockedOut(err error) bool {
	said, fromServer := errors.AsType[*pgconn.PgError](err)
	return fromServer && (said.Code == notAvailable || said.Code == deadlock)
}
