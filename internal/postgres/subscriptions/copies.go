package subscriptions

import (
	"context"
	"slices"
	"strings"
	"time"

	"cellmend/internal/postgres/server"
)

const (
	// A subscription's first copies are reported once they have failed for copiesFailFor, and until they have not for copiesCalmFor.
	copiesFailFor, copiesCalmFor = 10 * time.Second, 5 * time.Second

	// The counts cover every database, unlike the tables' states. They leave out a worker that has copied its table and then can't
	// begin to stream. That table still has its replication origin, with no worker that lasts, so each look counts as a failure.
	copyFailuresQuery = server.Briefly + `select string_agg(failure || ' ' || quote_ident(subname), chr(1)) from (
			select subid || ' ' || sync_error_count, subname from pg_stat_subscription_stats where sync_error_count > 0
			union all select roname || ' ' || extract(epoch from now()), subname
			from pg_subscription s join pg_replication_origin on starts_with(roname, 'pg_' || s.oid || '_')
			where subenabled and not exists (select from pg_stat_subscription join pg_stat_activity using (pid)
				where subid = s.oid and relid is not null and backend_start < now() - interval '2 s')
		) failures (failure, subname) where not pg_is_in_recovery()`
)

// FailingCopies follows the failures of each subscription's table workers, by its number or the table's origin. The
// server starts such a worker again for ever, while the table gets no rows and the other tables do.
type FailingCopies struct {
	runs map[string]failures
}

// failures is a run of them, and the server's count at the last.
type failures struct {
	count       string
	first, last time.Time
}

// Alerts asks the server, and if that is a primary names the subscriptions whose first copies keep failing.
func (c *FailingCopies) Alerts(ctx context.Context, session *server.Session, now time.Time) []string {
	row, err := session.Row(ctx, copyFailuresQuery)
	if err != nil {
		return nil // the probe judges a server that does not answer
	}
	names := c.note(row[0], now)
	if len(names) == 0 {
		return nil
	}
	const alert = "a table of these subscriptions gets no rows, since its first copy keeps failing as the server's log says: "
	return []string{alert + strings.Join(names, ", ")}
}

// note takes the answer to copyFailuresQuery.
func (c *FailingCopies) note(counts string, now time.Time) (failing []string) {
	runs := map[string]failures{}
	for line := range strings.SplitSeq(counts, "\x01") {
		fields := strings.SplitN(line, " ", 3)
		if len(fields) < 3 {
			continue
		}
		run := c.runs[fields[0]]
		if now.Sub(run.last) > copiesCalmFor {
			run.first = now
		}
		if run.count != fields[1] {
			run.count, run.last = fields[1], now
		}
		if runs[fields[0]] = run; run.last.Sub(run.first) >= copiesFailFor {
			failing = append(failing, fields[2])
		}
	}
	c.runs = runs
	slices.Sort(failing)
	return slices.Compact(failing)
}
