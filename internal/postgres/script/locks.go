package script

import (
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// longestPause bounds the time between two tries for a lock, in lock timeouts. The pause lets the statements that had queued go ahead.
const longestPause = 4

// concurrently matches a statement that builds or drops an index beside the application. It waits for older transactions, but no
// read or write queues behind it, and a timeout would leave an invalid index.
var concurrently = regexp.MustCompile(`(?is)^` + blank + `*(?:(?:create` + blank + `+(?:unique` + blank + `+)?|drop` + blank + `+)index|reindex\b[^;]*?)` + blank + `*\bconcurrently\b`)

// maintenance matches a statement that may commit as it goes, and that does no harm if it is done twice.
var maintenance = regexp.MustCompile(`(?is)^` + blank + `*(?:vacuum|analy[sz]e|cluster|reindex)\b`)

func (s *Script) limitLockWaits(in *session) {
	if s.LockTimeout == 0 || s.NoTransaction && concurrently.MatchString(s.SQL) {
		return
	}
	// Autovacuum gives way only to a session that has waited for its deadlock_timeout.
	limit := max(s.LockTimeout, 2*time.Millisecond).Milliseconds()
	in.do(fmt.Sprintf("set lock_timeout = %d; set deadlock_timeout = %d", limit, min(limit/2, 1000)))
}

// lockedOut reports whether the server has failed a statement because another transaction had a lock.
func lockedOut(err error) bool {
	const notAvailable, deadlock = "55P03", "40P01"
	said, fromServer := errors.AsType[*pgconn.PgError](err)
	return fromServer && (said.Code == notAvailable || said.Code == deadlock)
}
