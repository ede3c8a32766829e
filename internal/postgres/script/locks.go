package script

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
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

// handler matches PL/pgSQL that may catch a lock timeout. It would go on without the statement, and the script would count as done.
var handler = regexp.MustCompile(`(?is)\bexception` + blank + `+when\b.*(?:\b(?:others|lock_not_available|object_not_in_prerequisite_state)\b|'55P03'|'55000')`)

const findHandlers = "select proname, prosrc from pg_catalog.pg_proc where prosrc ilike '%exception%'"

// mayCatchTimeout reports whether the script has such a handler, or calls a function or a procedure that has.
func (s *Script) mayCatchTimeout(in *session) bool {
	return handler.MatchString(s.SQL) || slices.ContainsFunc(in.ask(findHandlers), func(routine [][]byte) bool {
		name := regexp.QuoteMeta(strings.ToValidUTF8(string(routine[0]), "?"))
		return handler.Match(routine[1]) && regexp.MustCompile(`(?i)(?:^|\W)`+name+`"?\s*\(`).MatchString(s.SQL)
	})
}

func (s *Script) limitLockWaits(in *session) {
	if s.LockTimeout == 0 || s.NoTransaction && concurrently.MatchString(s.SQL) || s.mayCatchTimeout(in) {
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
