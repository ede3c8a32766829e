package restore

import (
	"context"
	"slices"
)

// archiveEnd is where a search found the archive to end. Data that was prepared up to there serves again only while that holds.
type archiveEnd struct {
	// Absent is the first segment that the archive lacked, and Timelines are those of which it had WAL.
	Absent    string   `json:"absent"`
	Timelines []uint32 `json:"timelines"`
}

// endsAsBefore reports whether a search for the end of the archive would find what it did for an earlier result.
func (r *recovery) endsAsBefore(ctx context.Context, earlier *Result) bool {
	end := earlier.ArchiveEnd
	if end.Absent == "" || r.open(ctx) != nil || !slices.Equal(r.timelines, end.Timelines) || r.cluster.Lineage.Term != earlier.Cluster.Lineage.Term {
		return false
	}
	later, err := r.repo.Segments(ctx, r.contents, end.Absent)
	return err == nil && (len(later) == 0 || r.point.GetStopsAtGap() && !slices.Contains(later, end.Absent))
}
