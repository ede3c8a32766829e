package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/sched"
)

// tryReports is try for a session that has named a report. No record lists those replicas, so the primary is asked which follow it.
func (s *session) tryReports(ctx context.Context, at *client.Location) (*link, error) {
	// One may be replaced with no new record, so the list serves only for a while.
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	reports, err := s.Router.Reports(ctx, at)
	replicas := slices.DeleteFunc(reports.GetReplicas(), func(m *api.Member) bool { return api.ReportOf(m.GetId()) != s.to.report })
	switch {
	case err != nil:
		defer s.Router.Search(at, time.Time{})()
	case len(replicas) > 0:
		return s.try(ctx, at, replicas)
	case !slices.Contains(reports.GetDeclared(), s.to.report):
		return nil, refusal{noSuchDatabase, fmt.Sprintf("shard %s has no report %.64q: write SHARD%s for a standby, or declare the report",
			s.to.shard, s.to.report, standbySuffix)}
	default:
		err = fmt.Errorf("none follows %s", at.Record.GetPrimary())
	}
	sched.Rest(ctx, longestPause)
	return nil, err
}
